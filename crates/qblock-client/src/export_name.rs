//! The names under which data is opened: `NAME`, `NAME@SNAPSHOT` and `NAME/ID`.

use std::fmt;

use qblock_protocol::AttachmentId;
use serde::{Deserialize, Serialize};

use crate::VolumeError;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExportName {
    pub volume_name: String,
    pub snapshot_name: Option<String>,
    /// `None` in a bare name, which includes each snapshot's.
    pub attachment_id: Option<AttachmentId>,
}

impl ExportName {
    pub fn parse(text: &str) -> Result<Self, VolumeError> {
        let (volume_name, suffix) = text.split_at(text.find(['@', '/']).unwrap_or(text.len()));
        let attachment_id = (suffix.strip_prefix('/').map(str::parse).transpose())
            .map_err(|source| VolumeError::InvalidExportName { name: text.into(), source })?;
        let snapshot_name = suffix.strip_prefix('@').map(str::to_owned);
        Ok(Self { volume_name: volume_name.into(), snapshot_name, attachment_id })
    }
}

impl fmt::Display for ExportName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.snapshot_name, self.attachment_id) {
            (Some(snapshot_name), _) => write!(formatter, "{}@{snapshot_name}", self.volume_name),
            (None, Some(id)) => formatter.write_str(&id.format_export_name(&self.volume_name)),
            (None, None) => formatter.write_str(&self.volume_name),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::{AttachmentId, ExportName};

    #[test]
    fn parses_attachment_id_in_either_letter_case() {
        for text in ["Shot 7/00000000000000ab", "Shot 7/00000000000000AB"] {
            let name = ExportName::parse(text).unwrap();

            assert_eq!(name.volume_name, "Shot 7");
            assert_eq!(name.attachment_id, Some(AttachmentId::new(0xab)));
        }
    }

    /// A damaged ID must not open the bare name.
    #[test]
    fn loses_no_part_of_any_accepted_name() {
        let parts = ["a", "ü", "@", "/", "+", " ", "0123456789abcdef", "0123456789abcde"];
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let part_count = rng.random_range(0..5);
            let text: String = (0..part_count).map(|_| *parts.choose(&mut rng).unwrap()).collect();

            let Ok(name) = ExportName::parse(&text) else {
                assert!(text.contains('/'), "text={text:?}");
                continue;
            };

            assert!(!name.volume_name.contains(['@', '/']), "text={text:?}");
            assert_eq!(name.to_string(), text);
        }
    }
}
