//! Recognition of files that are not raw images.

use file_format::{FileFormat, Kind};
use qblock_protocol::MAX_VOLUME_BYTES;

/// Number of leading bytes that [`detect_format`] needs.
pub const HEADER_BYTES: usize = 1024;

/// Number of trailing bytes that [`detect_format`] needs.
pub const FOOTER_BYTES: usize = 512;

const VHD_SIGNATURE: &[u8] = b"conectix";
const QCOW_1_SIGNATURE: &[u8] = b"QFI\xfb\0\0\0\x01";

type Signature = (&'static str, usize, &'static [u8]);

/// The format's name in `qemu-img`, and the offset and value of its signature.
const CONTAINER_SIGNATURES: [Signature; 12] = [
    ("bochs", 0, b"Bochs Virtual HD Image"),
    ("cloop", 0, b"#!/bin/sh\n#V2.0 Format"),
    ("vmdk", 0, b"\xbe\xba\xfe\xca\0\0\0\0"),
    ("parallels", 0, b"WithoutFreeSpace"),
    ("parallels", 0, b"WithouFreSpacExt"),
    ("qcow2", 0, b"QFI\xfb"),
    ("qed", 0, b"QED\0"),
    ("vdi", 64, b"\x7f\x10\xda\xbe"),
    ("vhdx", 0, b"vhdxfile"),
    ("vmdk", 0, b"KDMV"),
    ("vmdk", 0, b"COWD"),
    ("vpc", 0, VHD_SIGNATURE),
];
const FOOTER_SIGNATURES: [Signature; 2] =
    [("dmg", 0, b"koly\0\0\0\x04"), ("vpc", 0, VHD_SIGNATURE)];
const VMDK_DESCRIPTOR_MARKERS: [&str; 2] = ["createtype", "# disk descriptorfile"];

/// The command that writes the content to standard output, and the signature's offset and value.
const ARCHIVE_SIGNATURES: [Signature; 16] = [
    ("ar p", 0, b"!<arch>\n"),
    ("gzip -dc", 0, b"\x1f\x9d\x90"),
    ("lzop -dc", 0, b"\x89LZO\0"),
    ("unrar p -inul", 0, b"Rar!\x1a\x07"),
    ("7z e -so", 0, b"7z\xbc\xaf\x27\x1c"),
    ("bzip2 -dc", 4, b"1AY&SY"),
    ("gzip -dc", 0, b"\x1f\x8b\x08"),
    ("lz4 -dc", 0, b"\x04\x22\x4d\x18"),
    ("lz4 -dc", 0, b"\x02\x21\x4c\x18"),
    ("lzip -dc", 0, b"LZIP\x01"),
    ("tar -xOf", 257, b"ustar"),
    ("unzip -p", 0, b"PK\x03\x04"),
    ("xz -dc", 0, b"\xfd7zXZ\0"),
    ("xz -dc", 0, b"\x5d\0\0"),
    ("zstd -dc", 0, b"\x28\xb5\x2f\xfd"),
    // The skippable frames 0x184D2A50 to 0x184D2A5F, with which `pzstd` starts.
    ("zstd -dc", 1, b"\x2a\x4d\x18"),
];

/// Streams and images that no common program converts from a file: a description with the way to
/// obtain a raw image, and the signature's offset and value.
const FOREIGN_SIGNATURES: [Signature; 15] = [
    ("a Ceph RBD diff; run `rbd export` instead of `rbd export-diff`", 0, b"rbd diff v"),
    ("a Ceph RBD stream; run `rbd export` without --export-format 2", 0, b"rbd image v"),
    ("a Proxmox backup; unpack it with `vma extract`", 0, b"VMA\0\0\0\0\x01"),
    ("a ZFS stream; receive it, and import the zvol", 8, b"\xac\xcb\xba\xf5\x02\0\0\0"),
    ("a btrfs stream; receive it, and import the image in it", 0, b"btrfs-stream\0"),
    ("a Partclone image; restore it with `partclone.restore`", 0, b"partclone-image"),
    ("an ntfsclone image; restore it with `ntfsclone --restore-image`", 0, b"\0ntfsclone-image"),
    ("an Android sparse image; expand it with `simg2img`", 0, b"\x3a\xff\x26\xed"),
    ("an Expert Witness image; convert it with `ewfexport`", 0, b"EVF\x09\x0d\x0a\xff\0"),
    (
        "a btrfs metadata dump; restore it with `btrfs-image -r`",
        0,
        b"\x8b\x66\x95\x72\xe2\x25\x5c\xbd",
    ),
    ("an ext4 metadata dump; run `e2image` with -ra", 4, b"Ext2 Image 1.0"),
    ("an XFS metadata dump; restore it with `xfs_mdrestore`", 0, b"XFSM"),
    ("encrypted; decrypt it with `gpg -d`", 0, b"-----BEGIN PGP MESSAGE-----"),
    ("encrypted; decrypt it with `gpg -d`", 0, b"\x8c\x0d\x04"),
    ("encrypted; decrypt it with `openssl enc -d`", 0, b"Salted__"),
];

/// A file that is not a raw image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImageFormat {
    /// The format's name in `qemu-img`.
    Container(&'static str),
    /// The command that writes the content to standard output.
    Archive(&'static str),
    /// What the file is, and how to obtain a raw image.
    Foreign(&'static str),
    /// Any other archive, compressed file or package.
    Packed(FileFormat),
}

/// Returns `None` for a raw image.
pub fn detect_format(header: &[u8], footer: &[u8]) -> Option<ImageFormat> {
    let container = (header.starts_with(QCOW_1_SIGNATURE).then_some("qcow"))
        .or(match_signature(header, &CONTAINER_SIGNATURES))
        .or(is_vmdk_descriptor(header).then_some("vmdk"))
        .or(match_signature(footer, &FOOTER_SIGNATURES));
    let archive = match_signature(header, &ARCHIVE_SIGNATURES)
        .or(has_tar_checksum(header).then_some("tar -xOf"))
        .or(has_lzma_header(header).then_some("xz --format=lzma -dc"));
    (container.map(ImageFormat::Container))
        .or(archive.map(ImageFormat::Archive))
        .or(match_signature(header, &FOREIGN_SIGNATURES).map(ImageFormat::Foreign))
        .or(detect_packed_format(header).map(ImageFormat::Packed))
}

fn detect_packed_format(header: &[u8]) -> Option<FileFormat> {
    let format = FileFormat::from_bytes(header);
    // A guest mounts SquashFS directly from its disk.
    (matches!(format.kind(), Kind::Archive | Kind::Compressed | Kind::Package)
        && format != FileFormat::Squashfs)
        .then_some(format)
}

/// An `.lzma` file has no signature. It starts with the packed `lc`, `lp` and `pb`, the dictionary's
/// size, the content's size, and the range coder's first byte, which is zero.
fn has_lzma_header(header: &[u8]) -> bool {
    let [properties, a, b, c, d, ref remainder @ ..] = *header else { return false };
    let Some((&content_bytes, [0, ..])) = remainder.split_first_chunk() else { return false };
    let dictionary_bytes = u32::from_le_bytes([a, b, c, d]);
    // Encoders round it up to 2^n, 3 * 2^n or whole MiB.
    let is_rounded = dictionary_bytes >= 4096
        && (dictionary_bytes >> dictionary_bytes.trailing_zeros() <= 3
            || dictionary_bytes.is_multiple_of(1 << 20));
    properties < 9 * 5 * 5
        && is_rounded
        && matches!(u64::from_le_bytes(content_bytes), 1..=MAX_VOLUME_BYTES | u64::MAX)
}

/// A descriptor is text, which tools pad with zeros to whole sectors.
fn is_vmdk_descriptor(header: &[u8]) -> bool {
    let text = header.split(|&byte| byte == 0).next().unwrap_or_default();
    let text = String::from_utf8_lossy(text).to_lowercase();
    VMDK_DESCRIPTOR_MARKERS.iter().any(|marker| text.contains(marker))
}

/// The header of a V7 archive has no signature. Its checksum counts its own field as spaces.
fn has_tar_checksum(header: &[u8]) -> bool {
    let Some(record) = header.get(..512) else { return false };
    let sum_bytes = |bytes: &[u8]| bytes.iter().copied().map(u32::from).sum::<u32>();
    let field = &record[148..156];
    u32::from_str_radix(String::from_utf8_lossy(field).trim_matches([' ', '\0']), 8)
        == Ok(sum_bytes(record) - sum_bytes(field) + sum_bytes(&[b' '; 8]))
}

fn match_signature(header: &[u8], signatures: &[Signature]) -> Option<&'static str> {
    signatures
        .iter()
        .find_map(|&(name, offset, value)| header.get(offset..)?.starts_with(value).then_some(name))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};

    use super::ImageFormat::{Archive, Container, Foreign, Packed};
    use super::{HEADER_BYTES, detect_format};

    #[test]
    fn detects_each_kind_of_non_raw_file() {
        let tar_header = [&[0; 257][..], b"ustar"].concat();
        let cases: [(&[u8], _); 7] = [
            (b"BZh11AY&SY", Archive("bzip2 -dc")),
            (b"PK\x03\x04", Archive("unzip -p")),
            (&tar_header, Archive("tar -xOf")),
            (b"\xfd7zXZ\0\0", Archive("xz -dc")),
            (b"QFI\xfb\0\0\0\x03", Container("qcow2")),
            (b"\xef\xbb\xbf# comment\r\nversion=1\r\ncreateType = \"vmfs\"\r\n", Container("vmdk")),
            (b"version=1\ncreateType=\"monolithicFlat\"\n\0\0\0", Container("vmdk")),
        ];
        for (header, expected) in cases {
            assert_eq!(detect_format(header, &[]), Some(expected));
        }
        for header in [&b"rbd diff v1\ns"[..], b"rbd diff v2\ns", b"rbd image v2\nE"] {
            assert!(matches!(detect_format(header, &[]), Some(Foreign(_))), "header={header:?}");
        }
    }

    #[test]
    fn detects_encrypted_files_and_metadata_dumps() {
        // The first bytes that each command has written.
        let cases: [(_, &[u8]); 6] = [
            ("btrfs-image", b"\x8b\x66\x95\x72\xe2\x25\x5c\xbd\0\0"),
            ("e2image", b"\x10\xb7\x2b\x7fExt2 Image 1.0\0\0"),
            ("gpg --armor --symmetric", b"-----BEGIN PGP MESSAGE-----\n"),
            ("gpg --symmetric", b"\x8c\x0d\x04\x09\x03\x02\x42\xf9"),
            ("openssl enc", b"Salted__\x6f\xe2"),
            ("xfs_metadump", b"XFSM\0\x3f\x09\x03"),
        ];
        for (command, header) in cases {
            assert!(matches!(detect_format(header, &[]), Some(Foreign(_))), "command={command}");
        }
    }

    #[test]
    fn detects_archives_without_own_signature_but_not_squashfs() {
        for header in [&b"07070100"[..], b"MSWIM\0\0\0", b"\xed\xab\xee\xdb\x03", b"BZ3v1"] {
            assert!(matches!(detect_format(header, &[]), Some(Packed(_))), "header={header:?}");
        }
        assert_eq!(detect_format(b"hsqs\x02\0\0\0", &[]), None);
    }

    /// Plain dm-crypt writes such headers. Signatures of two bytes match 1 in 10,000.
    #[test]
    fn accepts_nearly_all_random_headers_of_any_length() {
        let (mut random, mut header) = (SmallRng::seed_from_u64(1), [0; HEADER_BYTES]);
        let refusal_count = (0..20_000)
            .filter(|index| {
                random.fill_bytes(&mut header);
                detect_format(&header[..index % (HEADER_BYTES + 1)], &[]).is_some()
            })
            .count();
        assert!(refusal_count <= 10, "refusal_count={refusal_count}");
    }

    #[test]
    fn accepts_short_and_zero_headers() {
        for header in [&b"QF"[..], &[0; 1024]] {
            assert_eq!(detect_format(header, &[]), None);
        }
    }
}
