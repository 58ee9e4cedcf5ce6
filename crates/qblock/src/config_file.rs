//! TOML configuration files. Each key stands for the command line option of the same name.
//!
//! The keys are turned into options before parsing, so both forms share defaults and validation.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::{fs, slice};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, ValueHint};
use toml::{Spanned, Value};

const CONFIG_OPTION: &str = "config";

/// Flattening this into a command's arguments lets a file supply all the others.
#[derive(clap::Args, Debug)]
pub struct ConfigFileOption {
    /// TOML file whose keys are these options, with '_' for '-'; the command line overrides it
    #[arg(id = CONFIG_OPTION, long = CONFIG_OPTION, value_name = "FILE")]
    _path: Option<PathBuf>,
}

/// Appends to `arguments` the options in the file that their `--config` option names, if any.
pub fn append_file_options(command: Command, arguments: &mut Vec<OsString>) -> Result<()> {
    let mut root_command = command.ignore_errors(true);
    // The second, strict parse reports errors and prints help.
    let Ok(root_matches) = root_command.try_get_matches_from_mut(&*arguments) else {
        return Ok(());
    };
    let (mut command, mut matches) = (&root_command, &root_matches);
    while let Some((name, subcommand_matches)) = matches.subcommand()
        && let Some(subcommand) = command.find_subcommand(name)
    {
        (command, matches) = (subcommand, subcommand_matches);
    }
    if let Ok(Some(path)) = matches.try_get_one::<PathBuf>(CONFIG_OPTION) {
        let options = read_options(path, command, matches);
        let options = options.with_context(|| format!("configuration file {path:?}"))?;
        let index = arguments.iter().position(|it| it == "--").unwrap_or(arguments.len());
        arguments.splice(index..index, options);
    }
    Ok(())
}

fn read_options(path: &Path, command: &Command, matches: &ArgMatches) -> Result<Vec<OsString>> {
    let source = fs::read_to_string(path)?;
    let table: BTreeMap<String, Spanned<Value>> = toml::from_str(&source)?;
    let base_directory = path.parent().unwrap_or(path);
    let known_options = || {
        let options =
            command.get_arguments().filter_map(|option| Some((option.get_long()?, option)));
        options.filter(|(name, _)| ![CONFIG_OPTION, "help", "json"].contains(name))
    };
    let mut arguments = Vec::new();
    for (key, value) in &table {
        let option_name = key.to_lowercase().replace('_', "-");
        let (_, option) =
            known_options().find(|(name, _)| *name == option_name).ok_or_else(|| {
                let keys: Vec<_> =
                    known_options().map(|(name, _)| name.replace('-', "_")).collect();
                anyhow!("unknown key {key:?}; the keys are {}", keys.join(", "))
            })?;
        if matches.value_source(option.get_id().as_str()) == Some(ValueSource::CommandLine) {
            continue;
        }
        let (text, value) = (&source[value.span()], value.get_ref());
        let is_name = option.get_value_parser().type_id() == TypeId::of::<String>();
        ensure!(
            !is_name || !(value.is_integer() || value.is_float()) || value.to_string() == text,
            "{key} = {text} is the number {value} in TOML; write {key} = \"{text}\" or {key} = \"{value}\""
        );
        for value in value.as_array().map_or(slice::from_ref(value), Vec::as_slice) {
            let argument = format_argument(option, &option_name, value, base_directory);
            arguments.extend(argument.with_context(|| format!("invalid {key} = {value}"))?);
        }
    }
    Ok(arguments)
}

/// Returns `None` for a switch that is off. A relative path starts at `base_directory`.
fn format_argument(
    option: &Arg,
    option_name: &str,
    value: &Value,
    base_directory: &Path,
) -> Result<Option<OsString>> {
    let mut argument = OsString::from(format!("--{option_name}"));
    if !option.get_action().takes_values() {
        return Ok(value.as_bool().context("expected true or false")?.then_some(argument));
    }
    argument.push("=");
    let text: OsString = match value {
        Value::String(path) if option.get_value_hint() == ValueHint::AnyPath => {
            // Each of these would silently name a new, empty directory.
            ensure!(
                !path.is_empty() && path.trim() == path && !path.starts_with(['~', '$']),
                "expected a path without outer white space; '~' and variables are not expanded"
            );
            base_directory.join(path).components().as_path().into()
        }
        Value::String(text) => text.into(),
        Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => value.to_string().into(),
        _ => bail!("expected a string or a number"),
    };
    check_value(option, &text)?;
    argument.push(text);
    Ok(Some(argument))
}

/// Parses `text` alone, because an error of the whole command line would not name the file.
fn check_value(option: &Arg, text: &OsStr) -> Result<()> {
    let option = Arg::new("value").value_parser(option.get_value_parser().clone());
    let result = Command::new("")
        .no_binary_name(true)
        .arg(option)
        .try_get_matches_from(["--".as_ref(), text]);
    result.map(drop).map_err(|error| match error.source() {
        Some(source) => anyhow!("{source}"),
        None => anyhow!("{}", error.kind()),
    })
}
