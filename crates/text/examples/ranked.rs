//! Indexes a folder of texts in memory, and answers each line of standard input. `bench/text-quality` runs it.
//!
//! `ranked FOLDER [SCORE_BITS BITS_PER_PAIR]` prints a line of JSON about the index, and then one for each question.
//! `ranked FOLDER --stems` prints each document's stems instead.

use std::collections::BTreeMap;
use std::convert::Infallible;

use lanternfold_text::{Case, Document, Layout, Library, Numbering, Question, SearchPlan, Text, stems};
use serde_json::json;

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

    let extents: Vec<_> = files.values().map(|text| Text::new(text).extent().clone()).collect();
    let documents = files.keys().zip(&extents).zip(1..).map(|((name, extent), serial)| Document {
        serial,
        case: Case { name, ..Case::default() },
        version: 0,
        extent: Some(extent),
    });
    let library = Library::new(0, documents.collect());
    let usual = library.layout(BLOCK_BYTES);
    let layout = match &arguments[1..] {
        [score, pair] => Layout { score_bits: score.parse()?, bits_per_pair: pair.parse()?, ..usual },
        _ => usual,
    };
    let (index, _) = library.whole(layout, |name| Ok::<_, Infallible>(Text::new(&files[name])))?;
    let pairs: u32 = extents.iter().map(|extent| extent.pairs).sum();
    println!("{}", json!({"documents": files.len(), "blocks": index.blocks.len(), "pairs": pairs}));

    let names: Vec<&str> = files.keys().map(String::as_str).collect();
    for typed in std::io::stdin().lines() {
        let plan = SearchPlan::new(&index.header, &Question::typed(&typed?));
        let blocks: Vec<_> = plan.blocks.iter().map(|address| &index.blocks[address.block as usize]).collect();
        let numbering = Numbering::new(&index.header, 1..=names.len() as u64);
        let mut found = plan.rank(&index.header, &blocks, &numbering);
        found.retain(|found| found.doubt.is_none());
        found.sort_by(|one, other| other.score.total_cmp(&one.score));
        println!("{}", json!(found.iter().map(|found| names[found.position as usize]).collect::<Vec<_>>()));
    }
    Ok(())
}
