//! A library of format 3 could have several *cells* of 40 servers, as slices or replicas. The servers of one cell stay,
//! and hold everything. This takes the rest out of the files that describe the library, and leaves all else as it was written.

use std::path::Path;

use anyhow::{Context, Result};
use lanternfold_format3 as old;
use lanternfold_node::bad_input;
use lanternfold_node::settings::write;
use toml_edit::{DocumentMut, Item, value};

/// For the plan of a library that `up` made.
pub fn drop_from_plan(file: &Path) -> Result<()> {
    edit(file, |plan| {
        let (slices, replicas) = (take_slices(plan)?, plan.remove("replicas")?.as_integer()?);
        let servers = plan.get("scheme")?.get("servers")?.as_integer()?;
        plan["unused_ports"] = value(servers * (slices * replicas - 1));
        Some(())
    })
}

/// For a tenant's folder. Returns the cell that stays: the first in its description that is in service.
pub fn drop_from_tenant(dir: &Path, roster: &old::Roster) -> Result<u32> {
    let invited = dir.join("invited.toml");
    if invited.exists() {
        edit(&invited, |invited| {
            for (_, sent) in invited.get_mut("share")?.as_table_like_mut()?.iter_mut() {
                if let Some(key_and_cell) = sent.as_table_like_mut()?.get_mut("used_by") {
                    *key_and_cell = value(key_and_cell.get(0)?.as_str()?);
                }
            }
            Some(())
        })?;
    }
    edit(&dir.join("library.toml"), |description| {
        take_slices(description);
        let cells = description.remove("cells")?;
        let mut cells = cells.as_table_like()?.iter().filter_map(|(id, cell)| Some((id.parse().ok()?, cell)));
        let (id, cell) = cells.find(|(id, _)| roster.cells.iter().any(|cell| cell.id == *id))?;
        description["servers"] = value(cell.get("servers")?.as_str()?);
        Some(id)
    })
}

fn take_slices(document: &mut DocumentMut) -> Option<i64> {
    document.get_mut("scheme").and_then(Item::as_table_like_mut)?.remove("slices")?.as_integer()
}

fn edit<T>(file: &Path, change: impl FnOnce(&mut DocumentMut) -> Option<T>) -> Result<T> {
    let shown = file.display();
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {shown}"))?;
    let mut document = text.parse().map_err(|error| bad_input!("cannot read {shown}: {error}"))?;
    let outcome =
        change(&mut document).ok_or_else(|| bad_input!("{shown} does not describe the old library's cells"))?;
    write(file, document.to_string().as_bytes()).map(|()| outcome)
}
