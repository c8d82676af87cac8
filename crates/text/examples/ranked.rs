//! Indexes a folder of texts in memory, and answers each line of standard input. `bench/text-quality` runs it.
//!
//! `ranked FOLDER [SCORE_BITS]` prints a line of JSON about the index, and then one for each question.
//! `ranked FOLDER --stems` prints each document's stems instead.

#[path = "../tests/support/mod.rs"]
mod support;

use std::collections::BTreeMap;

use lanternfold_text::{Case, Document, EVERYBODY, Layout, Question, Scratch, Text, stems};
use serde_json::json;

use self::support::{ALL_KEYS, Index, Texts, builder};

const BLOCK_BYTES: usize = 65_468;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut files = BTreeMap::new();
    for file in std::fs::read_dir(&arguments[0])? {
        let file = file?;
        files.insert(file.file_name().to_string_lossy().into_owned(), std::fs::read_to_string(file.path())?);
    }
    if arguments.get(1).is_some_and(|argument| argument == "--stems") {
        files.iter().for_each(|(name, text)| println!("{}", json!([name, stems(text)])));
        return Ok(());
    }

    let (mut builder, mut index, mut runs) = (builder(Scratch::MEMORY, false), Index::default(), 0);
    for ((name, text), serial) in files.iter().zip(0..) {
        let (case, extent) = (Case { name: name.clone(), ..Case::default() }, Text::new(text).extent().clone());
        runs += extent.runs;
        builder.add(&mut [], &Document { case, serial, extent: Some(extent), ..Document::default() })?;
    }
    let usual = builder.layout(BLOCK_BYTES);
    let layout = match &arguments[1..] {
        [score] => Layout { score_bits: score.parse()?, ..usual },
        _ => usual,
    };
    index.add_part(builder, layout, &Texts(|document: &Document| Text::new(&files[&document.case.name])));
    println!("{}", json!({"documents": files.len(), "blocks": index.parts[0].len(), "runs": runs}));

    let names: Vec<&str> = files.keys().map(String::as_str).collect();
    for typed in std::io::stdin().lines() {
        let plan = index.plan(&Question::typed(&typed?), EVERYBODY, 16, &ALL_KEYS)?;
        let mut found = index.rank(&plan)?.found;
        found.retain(|found| found.doubt.is_none());
        found.sort_by(|one, other| other.score.total_cmp(&one.score));
        println!("{}", json!(found.iter().map(|found| names[found.number as usize]).collect::<Vec<_>>()));
    }
    Ok(())
}
