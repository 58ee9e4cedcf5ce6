#!/usr/bin/env python3
"""Checks that each mutant in rules/*.toml makes its named test fail.

Each table [RULE.NAME] removes one clause of a rule in docs/protocol.md:

test:  'CRATE/TEST_TARGET TEST_NAME', which must pass without the mutant and fail with it.

The source marks the clause with guard!("RULE.NAME"): see crates/qblock-guard. A mutant that has no
such guard patches the source text:

edits: ['CRATE/PATH_BELOW_SRC', ANCHOR, REPLACEMENT]. The anchor must match exactly once, white
       space aside. In the replacement, $ANCHOR is the matched text, and $MUTANT is an expression
       that is true while this mutant is selected.

All mutants are applied to one copy of the workspace under target/, each guarded by an environment
variable, so one build serves them all. Each named test must also pass without its mutant.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = ROOT_DIRECTORY / os.environ.get("CARGO_TARGET_DIR", "target")
COPY_DIRECTORY = TARGET_DIRECTORY / "mutants"
MUTANT_VARIABLE = "QBLOCK_MUTANT"
TEST_TIMEOUT_SECONDS = 600

GUARD_PATH = Path("crates/qblock-guard/src/lib.rs")
GUARD_PATTERN = re.compile(rb'\bguard!\(\s*"([^"]+)"')
IS_ENABLED_PATTERN = re.compile(rb"pub fn is_enabled\(.*?\n}", re.DOTALL)
IS_ENABLED_SOURCE = f"""
pub fn is_enabled(name: &str) -> bool {{
    static NAME: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("{MUTANT_VARIABLE}").unwrap_or_default());
    *NAME != name
}}
"""


@dataclass(frozen=True)
class Mutant:
    name: str
    test: str
    edits: list[list[str]] = field(default_factory=list)


def load_mutants() -> list[Mutant]:
    paths = sorted(Path(__file__).with_name("rules").glob("*.toml"))
    return [
        Mutant(f"{rule}.{name}", **fields)
        for path in paths
        for rule, mutants in tomllib.loads(path.read_text()).items()
        for name, fields in mutants.items()
    ]


def read_workspace() -> dict[Path, bytes]:
    paths = [*ROOT_DIRECTORY.glob("Cargo.*"), *ROOT_DIRECTORY.glob("crates/**/*")]
    return {path.relative_to(ROOT_DIRECTORY): path.read_bytes() for path in paths if path.is_file()}


def check_guards(files: dict[Path, bytes], mutants: list[Mutant]) -> list[str]:
    """Returns an error for each guard without a table, and for each table without a guard or edit."""
    guard_paths = {
        name.decode(): path
        for path, content in files.items()
        if path.suffix == ".rs" and path != GUARD_PATH
        for name in GUARD_PATTERN.findall(content)
    }
    names = {mutant.name for mutant in mutants}
    return [
        f"{name}: the guard in {path} has no table [{name}] that names its test"
        for name, path in guard_paths.items()
        if name not in names
    ] + [
        f'{mutant.name}: no source file contains guard!("{mutant.name}")'
        for mutant in mutants
        if not mutant.edits and mutant.name not in guard_paths
    ]


def apply_mutants(files: dict[Path, bytes], mutants: list[Mutant]) -> list[str]:
    """Returns an error for each guard and anchor that does not match its table."""
    errors = check_guards(files, mutants)
    for mutant in mutants:
        for short_path, anchor, replacement in mutant.edits:
            crate, _, module_path = short_path.partition("/")
            path = Path(f"crates/qblock-{crate}/src/{module_path}")
            source = files.get(path, b"").decode()
            pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", anchor)))
            matches = list(re.finditer(pattern, source))
            if len(matches) != 1:
                errors.append(f"{mutant.name}: {len(matches)} matches in {path} for: {anchor}")
                continue
            guard = f'std::ops::Not::not(qblock_protocol::guard!("{mutant.name}"))'
            text = replacement.replace("$MUTANT", guard).replace("$ANCHOR", matches[0][0])
            files[path] = (
                source[: matches[0].start()] + text + source[matches[0].end() :]
            ).encode()
    files[GUARD_PATH] = IS_ENABLED_PATTERN.sub(IS_ENABLED_SOURCE.encode(), files[GUARD_PATH])
    files[Path("crates/qblock-protocol/src/lib.rs")] += b"extern crate self as qblock_protocol;\n"
    # Another version gives the mutated crates their own artifacts beside the shared dependencies.
    manifest = Path("Cargo.toml")
    files[manifest] = re.sub(rb'(?m)^(version = "[^"]*)', rb"\1-mutants", files[manifest], count=1)
    # Cargo would put a mutated executable at the path of the real one.
    for path in [path for path in files if path.match("src/main.rs")]:
        del files[path]
    return errors


def write_copy(files: dict[Path, bytes]) -> None:
    """Leaves unchanged files alone, so that Cargo does not rebuild them."""
    for path in COPY_DIRECTORY.glob("crates/**/*"):
        if path.is_file() and path.relative_to(COPY_DIRECTORY) not in files:
            path.unlink()
    for relative_path, content in files.items():
        path = COPY_DIRECTORY / relative_path
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def build_tests(mutants: list[Mutant], selected: list[Mutant]) -> dict[str, str]:
    """Returns the executable of each `CRATE/TARGET` that a mutant in `selected` names."""
    command = ["cargo", "test", "--no-run", "--message-format=json-render-diagnostics"]
    # The same packages give the same features, so that every selection shares one build cache.
    for crate in sorted({mutant.test.split("/")[0] for mutant in mutants}):
        command += ["--package", f"qblock-{crate}"]
    for target in sorted({mutant.test.split()[0].split("/")[1] for mutant in selected}):
        command += ["--lib"] if target == "lib" else ["--test", target]
    command += ["--target-dir", str(TARGET_DIRECTORY)]
    build = subprocess.run(
        command, cwd=COPY_DIRECTORY, stdout=subprocess.PIPE, text=True, check=False
    )
    if build.returncode != 0:
        sys.exit(f"The mutated workspace in {COPY_DIRECTORY} does not build.")
    executables = {}
    for message in map(json.loads, build.stdout.splitlines()):
        if message.get("executable"):
            crate = Path(message["manifest_path"]).parent.name.removeprefix("qblock-")
            target = "lib" if "lib" in message["target"]["kind"] else message["target"]["name"]
            executables[f"{crate}/{target}"] = message["executable"]
    return executables


def run_test(executables: dict[str, str], test: str, mutant_name: str) -> str:
    """Returns the test's output."""
    suite, test_name = test.split()
    try:
        return subprocess.run(
            [executables[suite], "--exact", test_name],
            env=os.environ | {MUTANT_VARIABLE: mutant_name, "RUST_BACKTRACE": "0"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
            timeout=TEST_TIMEOUT_SECONDS,
        ).stdout
    except subprocess.TimeoutExpired as error:
        return str(error)


def check_mutant(executables: dict[str, str], mutant: Mutant) -> tuple[bool, str]:
    """Returns whether the named test detects `mutant`, and the test's failure or the problem."""
    output = run_test(executables, mutant.test, "")
    if " 1 passed;" not in output:
        return False, f"the test is missing or fails without the mutant:\n{output}"
    output = run_test(executables, mutant.test, mutant.name)
    failure = re.search(r"panicked at .*\n.*", output)
    if " 1 failed;" not in output or not failure:
        return False, f"the test does not fail: {output.strip().splitlines()[-1]}"
    return True, " ".join(failure[0].split())[:300]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", help="names to check, such as R8. [default: all]")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="concurrent tests")
    parser.add_argument("--anchors-only", action="store_true", help="match the source and exit")
    parser.add_argument("--verbose", action="store_true", help="print how each test failed")
    arguments = parser.parse_args()

    mutants, files = load_mutants(), read_workspace()
    prefixes = tuple(arguments.prefixes or [""])
    selected = [mutant for mutant in mutants if mutant.name.startswith(prefixes)]
    if not selected:
        parser.error(f"no mutant's name starts with any of {prefixes}")
    errors = [error for error in apply_mutants(files, mutants) if error.startswith(prefixes)]
    if errors:
        sys.exit("\n".join([*errors, "Update these tables in scripts/mutants/rules/."]))
    if arguments.anchors_only:
        return
    write_copy(files)
    executables = build_tests(mutants, selected)

    failed_names = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda mutant: check_mutant(executables, mutant), selected)
        for mutant, (is_detected, detail) in zip(selected, results, strict=True):
            print(f"{'detected' if is_detected else 'FAILED  '} {mutant.name}: {mutant.test}")
            if arguments.verbose or not is_detected:
                print(f"         {detail}")
            if not is_detected:
                failed_names.append(mutant.name)
    print(f"{len(selected) - len(failed_names)} of {len(selected)} mutants detected")
    if failed_names:
        sys.exit(f"FAILED: {' '.join(failed_names)}")


if __name__ == "__main__":
    main()
