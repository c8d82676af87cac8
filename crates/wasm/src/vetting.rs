//! A writer's rules for files, and for details as they are typed.

use lanternfold_client::vetting::{self, Caution, Vetted};
use lanternfold_client::{Date, DateHabits, Details, Fields};
use lanternfold_text::split_citations;
use serde::Deserialize;
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::values::{Outcome, Problem, from_js, plain_details, to_js, with_field};

#[derive(Default, Deserialize)]
#[serde(default)]
struct Form {
    title: Option<String>,
    citations: String,
    docket: Option<String>,
    court: Option<String>,
    date: String,
    custom: String,
}

pub fn told(caution: Option<Caution>) -> JsValue {
    let plain = |code: Caution| json!({ "code": code, "message": code.to_string(), "isDefect": code.is_defect() });
    caution.map_or(JsValue::UNDEFINED, |caution| to_js(&plain(caution)))
}

#[wasm_bindgen]
pub fn vet(name: &str, file: &[u8], pdf: JsValue) -> Outcome<JsValue> {
    let Vetted { heading, caution } = vetting::vet(name, file, from_js(&pdf)?);
    let heading = heading.map(|heading| json!({ "pdfTitle": heading.pdf_title, "text": heading.text }));
    Ok(with_field(&json!({ "heading": heading }), "caution", told(caution)))
}

#[wasm_bindgen(js_name = isLitter)]
pub fn is_litter(path: &str) -> bool {
    vetting::is_litter(path)
}

#[wasm_bindgen(js_name = readDetails)]
pub fn read_details(form: JsValue) -> Outcome<JsValue> {
    let Form { title, citations, docket, court, date, custom } = from_js(&form)?;
    let read = |text| Date::as_written(text, DateHabits::default()).map_err(|why| format!("the date “{text}” {why}"));
    let date = Some(date.trim()).filter(|text| !text.is_empty()).map(read).transpose().map_err(Problem::input)?;
    let details = Details::new(&Fields {
        title,
        citations: split_citations(&citations),
        docket,
        court,
        date,
        custom: vec![custom],
    });
    Ok(to_js(&plain_details(details.map_err(Problem::input)?.view())))
}
