//! Golden schemas: files that list every field and variant, and accept only compatible additions.
//!
//! | Line | Meaning |
//! | --- | --- |
//! | `root NAME = TYPE` | A request, a reply or a stored value |
//! | `struct TYPE #INDEX = NAME: TYPE` | A field |
//! | `enum TYPE #INDEX = NAME TYPE` | A variant |
//! | `sample NAME = HEX` | A stored value, which must decode and encode to the same bytes |

mod tracer;

use std::collections::BTreeMap;
use std::path::Path;
use std::{env, fs};

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::tracer::Tracer;
use crate::{Error, decode_value, encode_value};

const UPDATE_VARIABLE: &str = "QBLOCK_UPDATE_GOLDEN";
const SAMPLE_PREFIX: &str = "sample ";

type Recode = fn(&[u8]) -> Result<Vec<u8>, Error>;

#[derive(Default)]
pub struct Schema {
    tracer: Tracer,
    root_lines: Vec<String>,
    sample_lines: Vec<String>,
    /// By the name of each stored root.
    recoders: BTreeMap<String, Recode>,
}

impl Schema {
    /// The structs in `opaque_names` have a schema of their own.
    pub fn new(opaque_names: &[&'static str]) -> Self {
        let mut schema = Self::default();
        schema.tracer.opaque_names = opaque_names.into();
        schema
    }

    /// Adds a type in plain postcard. Its structs cannot gain fields.
    pub fn add_message<T: DeserializeOwned>(&mut self, name: &str) {
        self.add_root::<T>(name);
    }

    /// Adds a type in the tagged encoding. A schema has either these or messages.
    pub fn add_stored_type<T: Serialize + DeserializeOwned>(&mut self, name: &str) {
        for sample in self.add_root::<T>(name) {
            let bytes = encode_value(&sample);
            let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
            self.sample_lines.push(format!("{SAMPLE_PREFIX}{name} = {hex}"));
        }
        self.recoders.insert(name.into(), |bytes| Ok(encode_value(&decode_value::<T>(bytes)?)));
    }

    /// Returns the lines of `golden_text` and those that it lacks, or else the incompatible changes.
    pub fn extend_golden_text(&self, golden_text: &str) -> Result<String, Vec<String>> {
        let members = (self.tracer.members.iter())
            .map(|((container, index), member)| format!("{container} #{index} = {member}"));
        let lines = Vec::from_iter(self.root_lines.iter().cloned().chain(members));
        let (mut samples, golden_lines): (Vec<_>, Vec<_>) =
            golden_text.lines().partition(|line| line.starts_with(SAMPLE_PREFIX));
        let removals = (golden_lines.iter())
            .filter(|&golden_line| !lines.iter().any(|line| line == golden_line))
            .map(|golden_line| format!("changed or removed: {golden_line}"));
        let additions = (lines.iter())
            .filter(|line| !golden_lines.contains(&line.as_str()))
            .filter(|line| self.is_field_of_fixed_struct(line, golden_text))
            .map(|line| format!("added to a positional struct: {line}"));
        let failures = samples.iter().filter_map(|line| self.check_sample(line).err());
        let errors = Vec::from_iter(removals.chain(additions).chain(failures));
        if !errors.is_empty() {
            return Err(errors);
        }
        for line in &self.sample_lines {
            if lines.len() > golden_lines.len() && !samples.contains(&line.as_str()) {
                samples.push(line);
            }
        }
        Ok(lines.iter().map(String::as_str).chain(samples).flat_map(|line| [line, "\n"]).collect())
    }

    /// Panics unless the file at `path` describes this schema. With `QBLOCK_UPDATE_GOLDEN` set, it
    /// first records the compatible additions there.
    pub fn assert_golden_file(&self, path: &Path) {
        let golden_text = fs::read_to_string(path).unwrap_or_default();
        let text = self.extend_golden_text(&golden_text).unwrap_or_else(|errors| {
            panic!("{path:?} forbids these changes; see docs/formats.md:\n{}", errors.join("\n"))
        });
        if env::var_os(UPDATE_VARIABLE).is_some() {
            return fs::write(path, text).expect("the golden file is writable");
        }
        assert!(text == golden_text, "{path:?} lacks additions; run scripts/update-goldens");
    }

    fn add_root<T: DeserializeOwned>(&mut self, name: &str) -> Vec<T> {
        let (type_name, samples) = self.tracer.trace_type();
        self.root_lines.push(format!("root {name} = {type_name}"));
        samples
    }

    fn is_field_of_fixed_struct(&self, line: &str, golden_text: &str) -> bool {
        line.split_once(" #").is_some_and(|(container, _)| {
            let prefix = if self.recoders.is_empty() { "struct " } else { "struct positional " };
            container.starts_with(prefix) && golden_text.contains(&format!("\n{container} #"))
        })
    }

    fn check_sample(&self, line: &str) -> Result<(), String> {
        let (name, hex) = line[SAMPLE_PREFIX.len()..].split_once(" = ").expect("a sample's line");
        let parse_byte =
            |index| u8::from_str_radix(&hex[index..index + 2], 16).expect("hex digits");
        let bytes = Vec::from_iter((0..hex.len()).step_by(2).map(parse_byte));
        let recode = self.recoders.get(name).ok_or_else(|| format!("removed: {name}"))?;
        match recode(&bytes) {
            Ok(recoded) if recoded == bytes => Ok(()),
            Ok(_) => Err(format!("an earlier {name} changes when it is stored again")),
            Err(error) => Err(format!("an earlier {name} does not decode: {error}")),
        }
    }
}
