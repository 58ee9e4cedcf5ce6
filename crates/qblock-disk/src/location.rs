//! Checks that paths still name open files.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC};
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, ResolveFlags, Statx, StatxAttributes, StatxFlags, fstatfs, openat2,
    statx,
};
use rustix::io::Errno;

/// Changes within this time of each other can have the same timestamp. No filesystem's exceeds 2 s.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(3);

/// Major and minor number of the device, and inode number.
type FileId = (u32, u32, u64);
/// A directory, and the seconds and nanoseconds of its change time.
type DirectoryVersion = (FileId, i64, u32);

pub(crate) struct FileLocation {
    path: PathBuf,
    file_id: FileId,
    /// Whether removing the file always changes the cached timestamp of its path's directory. That
    /// does not hold for a symbolic link or a mount point, nor on FUSE or a network filesystem.
    is_plain_entry: bool,
}

/// Confirms the files of one directory with a single lookup while that directory is unchanged.
#[derive(Default)]
pub(crate) struct LocationCache {
    /// The directory's latest version, and the time at which it was first seen.
    observation: Option<(DirectoryVersion, Instant)>,
    /// The files that were confirmed in that version, after no further change could keep its timestamp.
    confirmed_count: Option<usize>,
}

impl LocationCache {
    /// Returns whether the kernel's caches show that each path names its file. Never waits for I/O.
    /// `locations` are in `directory`, and include those of the previous call.
    pub(crate) fn confirm_locations<'a>(
        &mut self,
        directory: &Path,
        mut locations: impl ExactSizeIterator<Item = &'a FileLocation>,
        now: Instant,
    ) -> bool {
        let version = read_cached_status(directory, StatxFlags::CTIME)
            .filter(|status| status.stx_mask & StatxFlags::CTIME.bits() != 0)
            .map(|it| (get_file_id(&it), it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec));
        if version != self.observation.map(|(version, _)| version) {
            self.observation = version.map(|version| (version, Instant::now()));
            self.confirmed_count = None;
        }
        let location_count = locations.len();
        let is_unchanged = self.confirmed_count == Some(location_count);
        let is_confirmed =
            locations.all(|it| (is_unchanged && it.is_plain_entry) || it.is_confirmed_by_cache());
        let is_settled =
            self.observation.is_some_and(|(_, time)| now >= time + TIMESTAMP_RESOLUTION);
        self.confirmed_count = (is_confirmed && is_settled).then_some(location_count);
        is_confirmed
    }
}

impl FileLocation {
    pub(crate) fn new(path: &Path, file: &File) -> io::Result<Self> {
        let file_id = get_file_id(&read_status(file, "", AtFlags::EMPTY_PATH)?);
        let is_local = fstatfs(file).is_ok_and(|it| {
            matches!(
                it.f_type,
                EXT4_SUPER_MAGIC | XFS_SUPER_MAGIC | BTRFS_SUPER_MAGIC | TMPFS_MAGIC
            )
        });
        let is_plain_entry = is_local
            && read_status(CWD, path, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(|entry| {
                get_file_id(&entry) == file_id
                    && !entry.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
            });
        Ok(Self { path: path.into(), file_id, is_plain_entry })
    }

    fn is_confirmed_by_cache(&self) -> bool {
        read_cached_status(&self.path, StatxFlags::empty())
            .is_some_and(|status| get_file_id(&status) == self.file_id)
    }

    /// Fails if the path names no file or another one. Any other error is no evidence of that.
    pub(crate) fn check_path(&self) -> io::Result<()> {
        let is_detached = match read_status(CWD, &self.path, AtFlags::empty()) {
            Ok(status) => get_file_id(&status) != self.file_id,
            Err(error) => matches!(error, Errno::NOENT | Errno::NOTDIR),
        };
        if is_detached {
            let message =
                format!("{:?} was deleted, moved or replaced while it was open", self.path);
            return Err(io::Error::new(ErrorKind::NotFound, message));
        }
        Ok(())
    }
}

/// Requests no timestamps. From Linux 6.13 on, the write that follows such a request updates them,
/// and its sync may then have to write the inode as well.
fn read_status(
    directory: impl AsFd,
    path: impl AsRef<Path>,
    flags: AtFlags,
) -> Result<Statx, Errno> {
    statx(directory, path.as_ref(), flags, StatxFlags::INO)
}

/// Returns the inode number and `fields`, if that needs no I/O.
fn read_cached_status(path: &Path, fields: StatxFlags) -> Option<Statx> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO | fields).ok()
}

fn get_file_id(status: &Statx) -> FileId {
    (status.stx_dev_major, status.stx_dev_minor, status.stx_ino)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{MetadataExt, symlink};

    use tempfile::{TempDir, tempfile_in};

    use super::{File, FileLocation, Instant, LocationCache, Path, PathBuf, TIMESTAMP_RESOLUTION};

    /// The directory `store` with the file `data`, and the link `table` to a file beside it.
    struct Fixture {
        root: TempDir,
        directory: PathBuf,
        locations: Vec<FileLocation>,
        _files: Vec<File>,
        cache: LocationCache,
    }

    impl Fixture {
        fn new() -> Self {
            let root = TempDir::new_in("/var/tmp").unwrap();
            let directory = root.path().join("store");
            fs::create_dir(&directory).unwrap();
            symlink("../target", directory.join("table")).unwrap();
            let paths = ["data", "table"].map(|name| directory.join(name));
            let files = Vec::from_iter(paths.iter().map(|path| File::create(path).unwrap()));
            let locations = paths.iter().zip(&files).map(|(it, file)| FileLocation::new(it, file));
            let locations = locations.map(Result::unwrap).collect();
            let get_time = |metadata: fs::Metadata| (metadata.ctime(), metadata.ctime_nsec());
            // The tests skip `TIMESTAMP_RESOLUTION`, so a further change must get another timestamp.
            while get_time(tempfile_in(&root).unwrap().metadata().unwrap())
                <= get_time(directory.metadata().unwrap())
            {}
            // A cached lookup fails if it would have to update the access time of a link.
            paths[1].metadata().unwrap();
            Self { root, directory, locations, _files: files, cache: LocationCache::default() }
        }

        fn confirm_locations(&mut self, now: Instant) -> bool {
            self.cache.confirm_locations(&self.directory, self.locations.iter(), now)
        }
    }

    #[test]
    fn detects_each_removal_of_file_from_settled_directory() {
        let changes: [fn(&Path) -> std::io::Result<()>; 5] = [
            |root| fs::remove_file(root.join("store/data")),
            |root| fs::rename(root.join("store/data"), root.join("store/other")),
            |root| {
                fs::write(root.join("new"), "")
                    .and(fs::rename(root.join("new"), root.join("store/data")))
            },
            |root| {
                fs::rename(root.join("store"), root.join("old"))
                    .and(fs::create_dir(root.join("store")))
            },
            |root| fs::remove_file(root.join("target")),
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let mut fixture = Fixture::new();
            let now = Instant::now() + 1000 * TIMESTAMP_RESOLUTION;
            // A concurrent change of the mount table fails a cached lookup.
            assert!(
                (0..100)
                    .any(|_| fixture.confirm_locations(now)
                        && fixture.cache.confirmed_count.is_some())
            );

            change(fixture.root.path()).unwrap();

            let results = [(); 2].map(|()| fixture.confirm_locations(now));
            assert_eq!(results, [false; 2], "index={index}");
        }
    }

    #[test]
    fn checks_each_file_while_change_could_keep_timestamp_of_directory() {
        let (mut fixture, now) = (Fixture::new(), Instant::now());
        fixture.confirm_locations(now);

        fixture.locations[0].file_id.2 += 1;

        assert!(!fixture.confirm_locations(now));
    }
}
