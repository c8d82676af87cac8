//! The root key's passphrase: from a file or a variable for scripts, and otherwise from the terminal.

use anyhow::{Context, Result};
use lanternfold_node::{bad_input, require};

const VARIABLE: &str = "LANTERNFOLD_PASSPHRASE";
const FILE_VARIABLE: &str = "LANTERNFOLD_PASSPHRASE_FILE";
const LEAST_CHARACTERS: usize = 12;

pub fn existing() -> Result<String> {
    given()?.map_or_else(|| prompt("Passphrase of the root key: "), Ok)
}

pub fn new() -> Result<String> {
    let passphrase = match given()? {
        Some(passphrase) => passphrase,
        None => {
            let typed = prompt("Passphrase for the new root key: ")?;
            require!(typed == prompt("And again: ")?, "the two passphrases differ");
            typed
        }
    };
    require!(
        passphrase.chars().count() >= LEAST_CHARACTERS,
        "a passphrase needs {LEAST_CHARACTERS} characters or more; six random words make a good one"
    );
    Ok(passphrase)
}

fn given() -> Result<Option<String>> {
    let Some(file) = std::env::var_os(FILE_VARIABLE) else { return Ok(std::env::var(VARIABLE).ok()) };
    let text = std::fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(Some(text.lines().next().unwrap_or_default().into()))
}

fn prompt(question: &str) -> Result<String> {
    let advice =
        format!("there is no terminal to ask for the root key's passphrase; set {FILE_VARIABLE} or {VARIABLE}");
    rpassword::prompt_password(question).map_err(|_| bad_input!("{advice}").into())
}
