//! Prints the citations in texts, for `bench/citations`. Each line of input is a text as a JSON string.

use lanternfold_text::find_citations;
use serde_json::json;

fn main() {
    for line in std::io::stdin().lines() {
        let text: String = serde_json::from_str(&line.unwrap()).unwrap();
        let found = find_citations(&text).into_iter().filter_map(|cited| {
            let citation = cited.citation?;
            Some(json!({
                "start": text[..cited.range.start].chars().count(), "written": cited.written,
                "volume": citation.volume.number, "page": citation.page, "known": citation.is_known(),
                "parties": cited.parties.map(|parties| parties.text), "year": cited.year,
            }))
        });
        println!("{}", json!(Vec::from_iter(found)));
    }
}
