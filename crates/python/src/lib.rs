//! `lanternfold._native`, which `lanternfold/client.py` wraps. Requests and results cross as JSON, and documents as bytes.
//!
//! A peer can time the program's next step, so whatever a read returns is made within a pause that was set beforehand.

mod errors;

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_client::search::{NamePage, SearchRequest, TextPage};
use lanternfold_client::vetting::Vetted;
use lanternfold_client::{About, Class, Details, FixedDelay, Form, Name, Names, Options, Profile, Retrieved};
use lanternfold_intake::pdf::Sandbox;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use serde_json::json;
use tokio::runtime::Runtime;

use self::errors::{bad_input, raised, raised_as};

#[pyclass(frozen)]
struct Client {
    client: lanternfold_client::Client,
    sandbox: Arc<Sandbox>,
    names: Mutex<Option<Arc<Names>>>,
    runtime: Arc<Runtime>,
    /// The one that has its threads.
    #[pyo3(get)]
    process: u32,
}

impl Drop for Client {
    /// After a fork it would wait for ever for threads that did not come along.
    fn drop(&mut self) {
        if self.process != std::process::id() {
            std::mem::forget((self.client.clone(), self.runtime.clone()));
        }
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(profile: PathBuf, state: Option<PathBuf>, direct: bool, sandbox: Vec<OsString>) -> PyResult<Self> {
        let usual = Options::default();
        let options = Options { state: state.or(usual.state.clone()), direct, ..usual };
        let client = lanternfold_client::Client::open(&Profile::load(profile).map_err(bad_input)?, options);
        Ok(Self {
            client: client.map_err(raised)?,
            sandbox: Sandbox::new(sandbox, std::thread::available_parallelism()?.get().min(8)).into(),
            names: Mutex::default(),
            runtime: tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?.into(),
            process: std::process::id(),
        })
    }

    fn collection(&self, title: Option<&str>) -> Self {
        let client = title.map_or_else(|| self.client.everybodys(), |title| self.client.collection(title));
        Self {
            client,
            sandbox: self.sandbox.clone(),
            names: Mutex::default(),
            runtime: self.runtime.clone(),
            process: self.process,
        }
    }

    /// For each name its bytes, or the exception to raise.
    fn get_all(&self, py: Python, names: Vec<String>, long: Option<usize>) -> PyResult<Vec<Py<PyAny>>> {
        let names = names.iter().map(|text| name(text)).collect::<PyResult<Vec<_>>>()?;
        let class = long.map_or(Some(Class::Plain), Class::long).ok_or_else(|| bad_input(Class::CHOICES))?;
        let outcomes = self.wait(py, async { Ok(self.client.get_all(&names, class).await) })?;
        let value = |outcome| match outcome {
            Ok(Retrieved { bytes: Some(bytes), .. }) => PyBytes::new(py, &bytes).into_any().unbind(),
            Ok(_) => raised_as("NotFound", "no such document").into_value(py).into_any(),
            Err(error) => raised(error).into_value(py).into_any(),
        };
        let delay = FixedDelay::for_passing_on().with_documents(names.len(), class, self.client.limits());
        within(py, delay, || Ok(outcomes.into_iter().map(value).collect()))
    }

    fn names(&self, py: Python, prefix: &str) -> PyResult<Py<PyList>> {
        self.wait(py, self.client.refresh_listing())?;
        within(py, py.detach(|| self.client.pause_for_listing()), || {
            let listing = present(py.detach(|| self.client.listing_of(self.client.scope())).map_err(raised)?)?;
            let prefix = Name::composed(prefix);
            Ok(PyList::new(py, Vec::from_iter(listing.starting_with(&prefix).map(|listed| listed.name)))?.unbind())
        })
    }

    /// What `page_of` makes of the results' JSON.
    fn search(&self, py: Python, request: &str, page_of: Py<PyAny>) -> PyResult<Py<PyAny>> {
        let request: SearchRequest = parse(request)?;
        if self.wait(py, self.client.refresh_listing_unless_large())?.is_none() {
            let unindexed = || raised_as("Refused", "this large library's names have not been indexed yet");
            return self.search_index(py, About::Names, request, |found| {
                page_of.call1(py, (text_of(&found.indexed.map(|_| NamePage::from(found)).ok_or_else(unindexed)?),))
            });
        }
        let names = py.detach(|| {
            let mut names = self.names.lock();
            self.client.names(names.clone()).inspect(|new| names.clone_from(new))
        });
        let names = present(names.map_err(raised)?)?;
        let (delay, page) = py.detach(|| names.search(&request, Form::Object));
        within(py, delay, move || page_of.call1(py, (text_of(&page),)))
    }

    fn search_text(
        &self,
        py: Python,
        request: &str,
        citing: Option<&str>,
        everybodys: bool,
        page_of: Py<PyAny>,
    ) -> PyResult<Py<PyAny>> {
        let about = citing.map(name).transpose()?.map_or(About::Words, |name| About::citing(name, everybodys));
        let request = parse(request)?;
        // So that it sees an index that was stored a moment ago.
        self.wait(py, self.client.refresh())?;
        self.search_index(py, about, request, |found| match found.lacks_cited {
            true => Err(raised_as("NotFound", "no such document")),
            false => page_of.call1(py, (text_of(&found),)),
        })
    }

    fn put(&self, py: Python, text: &str, document: &[u8], given: &str, earlier: &str) -> PyResult<String> {
        let (name, details, earlier) = (name(text)?, details(given)?, parse(earlier)?);
        self.wait(py, async {
            let document = Bytes::copy_from_slice(document);
            let vetted = lanternfold_intake::details::vet(&name, &document, &self.sandbox).await;
            let Vetted { heading, caution } = vetted.map_err(lanternfold_client::Error::Unread)?;
            let text = self.sandbox.text(document.clone());
            let stored = self.client.put_with(name, document, details, heading, earlier, text).await?;
            let mut receipt = json!(stored.receipt);
            receipt["cautions"] =
                caution.into_iter().chain(stored.lacks_text).chain(stored.withheld).map(|it| it.to_string()).collect();
            Ok(receipt.to_string())
        })
    }

    fn describe(&self, py: Python, text: &str, given: &str) -> PyResult<String> {
        Ok(json!(self.wait(py, self.client.describe(name(text)?, details(given)?))?).to_string())
    }

    fn delete(&self, py: Python, text: &str) -> PyResult<String> {
        Ok(json!(self.wait(py, self.client.delete(name(text)?))?).to_string())
    }

    fn move_all(&self, py: Python, old: &str, there: &Self, new: &str, replace: bool) -> PyResult<String> {
        Ok(json!(self.wait(py, self.client.move_all(old, &there.client, new, replace))?).to_string())
    }

    fn close(&self, py: Python) {
        py.detach(|| self.client.steps().disconnect());
    }
}

impl Client {
    fn search_index(
        &self,
        py: Python,
        about: About,
        request: SearchRequest,
        pass_on: impl FnOnce(TextPage) -> PyResult<Py<PyAny>>,
    ) -> PyResult<Py<PyAny>> {
        let (limit, found) =
            (request.limit, self.wait(py, async { Ok(self.client.search_text(about, request).await) })?);
        let delay = FixedDelay::for_passing_on().with_text_results(limit, Form::Object);
        within(py, delay, || pass_on(found.map_err(raised)?))
    }

    /// Lets Python's other threads run meanwhile, and ends at Ctrl-C.
    fn wait<T: Send>(
        &self,
        py: Python,
        work: impl Future<Output = Result<T, lanternfold_client::Error>> + Send,
    ) -> PyResult<T> {
        let mut work = Box::pin(work);
        loop {
            let moment = async { tokio::time::timeout(Duration::from_millis(100), &mut work).await };
            match py.detach(|| self.runtime.block_on(moment)) {
                Ok(outcome) => return outcome.map_err(raised),
                Err(_) => py.check_signals()?,
            }
        }
    }
}

fn within<T>(py: Python, delay: FixedDelay, work: impl FnOnce() -> T) -> T {
    let outcome = work();
    py.detach(|| std::thread::sleep(delay.rest()));
    outcome
}

fn text_of(page: &impl serde::Serialize) -> String {
    serde_json::to_string(page).expect("a page is plain data")
}

fn present<T>(listing: Option<T>) -> PyResult<T> {
    listing.ok_or_else(|| raised_as("Refused", "the catalog is being replaced"))
}

fn name(text: &str) -> PyResult<Name> {
    Name::new(text).map_err(bad_input)
}

fn details(json: &str) -> PyResult<Details> {
    Details::new(&parse(json)?).map_err(bad_input)
}

fn parse<T: serde::de::DeserializeOwned>(json: &str) -> PyResult<T> {
    // In two steps, so that no message speaks of a line and a column of JSON that the caller never wrote.
    serde_json::from_str(json).and_then(serde_json::from_value).map_err(bad_input)
}

#[pyfunction]
fn run_sandboxed_job() -> std::io::Result<()> {
    lanternfold_intake::pdf::run_job()
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Client, run_sandboxed_job};
}
