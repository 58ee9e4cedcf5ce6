//! The FUSE requests of one directory without subdirectories. The kernel caches nothing.

use std::ffi::OsStr;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request,
    SecurityContext, SetAttr, WriteFlags,
};
use rustix::process::{getegid, geteuid};

use super::image::{File, Image};
use super::{DiskMode, SharedState};

const FIRST_FILE_INODE: u64 = INodeNo::ROOT.0 + 1;
const BLOCK_BYTES: u32 = 4096;
const FREE_BLOCK_COUNT: u64 = 1 << 28;
/// Lets a power loss interrupt a sync.
const SYNC_DURATION: Duration = Duration::from_millis(1);

pub(super) struct VolatileFilesystem {
    pub shared: Arc<SharedState>,
}

impl VolatileFilesystem {
    fn access_image<T>(&self, access: impl FnOnce(&mut Image) -> T) -> T {
        access(&mut self.shared.wait_until_working().image)
    }

    fn sync_image(&self, sync: impl FnOnce(&mut Image)) {
        sleep(SYNC_DURATION);
        let mut state = self.shared.wait_until_working();
        if state.mode == DiskMode::Working {
            sync(&mut state.image);
        }
    }

    fn get_attributes(&self, inode: INodeNo) -> FileAttr {
        let (kind, size) = match inode {
            INodeNo::ROOT => (FileType::Directory, 0),
            _ => (
                FileType::RegularFile,
                self.access_image(|image| get_file(image, inode).get_content().len() as u64),
            ),
        };
        FileAttr {
            ino: inode,
            size,
            blocks: size.div_ceil(512),
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind,
            perm: 0o700,
            nlink: 1,
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            rdev: 0,
            blksize: BLOCK_BYTES,
            flags: 0,
        }
    }
}

fn convert_to_inode(file_index: usize) -> INodeNo {
    INodeNo(file_index as u64 + FIRST_FILE_INODE)
}

fn convert_to_index(inode: INodeNo) -> usize {
    (inode.0 - FIRST_FILE_INODE) as usize
}

fn get_file(image: &mut Image, inode: INodeNo) -> &mut File {
    &mut image.files[convert_to_index(inode)]
}

impl Filesystem for VolatileFilesystem {
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.access_image(|image| image.names.get(name).copied().map(convert_to_inode)) {
            Some(inode) => reply.entry(&Duration::ZERO, &self.get_attributes(inode), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &self.get_attributes(inode));
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        if let Some(length) = changes.size {
            self.access_image(|image| get_file(image, inode).set_length(length as usize));
        }
        reply.attr(&Duration::ZERO, &self.get_attributes(inode));
    }

    fn create(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let inode = self.access_image(|image| {
            image.names.insert(name.to_owned(), image.files.len());
            image.files.push(File::default());
            convert_to_inode(image.files.len() - 1)
        });
        let (attributes, flags) = (self.get_attributes(inode), FopenFlags::FOPEN_DIRECT_IO);
        reply.created(&Duration::ZERO, &attributes, Generation(0), FileHandle(0), flags);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn unlink(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.access_image(|image| image.names.remove(name));
        reply.ok();
    }

    fn rename(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: INodeNo,
        new_name: &OsStr,
        _: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        self.access_image(|image| {
            let file_index = image.names.remove(name).expect("the kernel has looked the name up");
            image.names.insert(new_name.to_owned(), file_index);
        });
        reply.ok();
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let entries = self.access_image(|image| image.names.clone());
        for ((name, file_index), next_offset) in entries.into_iter().zip(1..).skip(offset as usize)
        {
            if reply.add(convert_to_inode(file_index), next_offset, FileType::RegularFile, name) {
                break;
            }
        }
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.access_image(|image| {
            let data =
                get_file(image, inode).get_content().get(offset as usize..).unwrap_or_default();
            reply.data(&data[..data.len().min(length as usize)]);
        });
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let offset = offset as usize;
        self.access_image(|image| image.write_file(convert_to_index(inode), offset, data));
        // The kernel also sets this flag for a request with `RWF_DSYNC`.
        if flags.0 & libc::O_DSYNC != 0 {
            self.sync_image(|image| get_file(image, inode).sync_range(offset..offset + data.len()));
        }
        reply.written(data.len() as u32);
    }

    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !mode.is_empty() {
            return reply.error(Errno::EOPNOTSUPP);
        }
        self.access_image(|image| {
            let file = get_file(image, inode);
            file.set_length(file.get_content().len().max((offset + length) as usize));
        });
        reply.ok();
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync_image(|image| get_file(image, inode).sync_all());
        reply.ok();
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync_image(Image::sync_names);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let count = FREE_BLOCK_COUNT;
        reply.statfs(count, count, count, count, count, BLOCK_BYTES, 255, BLOCK_BYTES);
    }
}
