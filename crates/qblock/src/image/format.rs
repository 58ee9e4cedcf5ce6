//! Recognition of files that are not raw images.

use anyhow::{Result, bail};

/// Number of leading bytes that [`check_raw_format`] needs.
pub const HEADER_BYTES: usize = 1024;

/// Number of trailing bytes that [`check_raw_format`] needs.
pub const FOOTER_BYTES: usize = 512;

const VHD_SIGNATURE: &[u8] = b"conectix";

type Signature = (&'static str, usize, &'static [u8]);

/// The format's name in `qemu-img`, and the offset and value of its signature.
const CONTAINER_SIGNATURES: [Signature; 9] = [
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
/// A VMDK descriptor is a text file, which always has this key.
const VMDK_DESCRIPTOR_KEY: &str = "createtype";

/// The command that writes the content to standard output, and the signature's offset and value.
const ARCHIVE_SIGNATURES: [Signature; 12] = [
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

/// Fails, with the commands to use, if `header` starts a container, archive or compressed file,
/// or `footer` ends a fixed VHD.
pub fn check_raw_format(
    header: &[u8],
    footer: &[u8],
    file_name: &str,
    volume_name: &str,
) -> Result<()> {
    let (file, name) = (shell_words::quote(file_name), shell_words::quote(volume_name));
    let footer_format = footer.starts_with(VHD_SIGNATURE).then_some("vpc");
    let advice = if let Some(format) = detect_container(header).or(footer_format) {
        format!(
            "is in {format} format, not raw; write it to a volume with:\n  \
             qblock volume create {name} --size SIZE  # the virtual size in `qemu-img info`\n  \
             qemu-img convert -n --target-is-zero -p -W -f {format} -O raw {file} nbd://GATEWAY:PORT/{name}"
        )
    } else if let Some(command) = match_signature(header, &ARCHIVE_SIGNATURES)
        .or(has_tar_checksum(header).then_some("tar -xOf"))
    {
        format!(
            "is compressed or archived; import its content with:\n  \
             {command} {file} | qblock volume import {name} - --size SIZE  # of the raw image"
        )
    } else {
        return Ok(());
    };
    bail!("the image {advice}\nor pass --raw to import its bytes unchanged")
}

fn detect_container(header: &[u8]) -> Option<&'static str> {
    let is_vmdk_descriptor = !header.contains(&0)
        && String::from_utf8_lossy(header).to_lowercase().contains(VMDK_DESCRIPTOR_KEY);
    match_signature(header, &CONTAINER_SIGNATURES).or(is_vmdk_descriptor.then_some("vmdk"))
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
    use super::check_raw_format;

    #[test]
    fn gives_quoted_command_for_each_kind_of_non_raw_file() {
        let tar_header = [&[0; 257][..], b"ustar"].concat();
        let cases: [(&[u8], &str); 6] = [
            (b"BZh11AY&SY", "bzip2 -dc 'my disk' |"),
            (b"PK\x03\x04", "unzip -p 'my disk' |"),
            (&tar_header, "tar -xOf 'my disk' |"),
            (b"QFI\xfb\0\0\0\x03", "-n --target-is-zero -p -W -f qcow2 -O raw 'my disk' nbd://"),
            (b"\xef\xbb\xbf# comment\r\nversion=1\r\ncreateType = \"vmfs\"\r\n", "-f vmdk"),
            (b"\xfd7zXZ\0\0", "xz -dc 'my disk' | qblock volume import golden - --size SIZE"),
        ];
        for (header, expected) in cases {
            let message =
                check_raw_format(header, &[], "my disk", "golden").unwrap_err().to_string();
            assert!(message.contains(expected), "message={message}");
        }
    }

    #[test]
    fn accepts_short_and_zero_headers() {
        for header in [&b"QF"[..], &[0; 1024]] {
            check_raw_format(header, &[], "disk", "golden").unwrap();
        }
    }
}
