//! The reader's page as a web site: the built files, a `config.json` for one library, and the headers to send.
//!
//! The files are found when the program runs, not compiled in, so that building it needs no Node. The page talks to no
//! node: whoever serves it passes its calls on. `host` does that for `up`, and `nginx` has the settings for a tenant.

pub mod host;
mod nginx;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use lanternfold_protocol::request_limit;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Pass, Profile, PublicKey, Role, Roster, Signed, Voucher, Web};
use serde_json::{Value, json};
use tower_http::services::ServeDir;

/// Names the folder of the built page, in place of the package's or the source tree's.
pub const VARIABLE: &str = "LANTERNFOLD_PAGE";
/// More than the lengths and the kind in a call's body.
const FRAMING_BYTES: usize = 64;
/// For a page that brings no `csp.txt`.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; \
    connect-src 'self' {connect}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const OTHER_HEADERS: [(&str, &str); 5] = [
    ("cache-control", "no-cache"),
    ("cross-origin-opener-policy", "same-origin"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
    ("x-dns-prefetch-control", "off"),
];

/// Why the site cannot be served or written as asked.
#[derive(Debug, thiserror::Error)]
pub enum SiteError {
    /// This folder has no page.
    #[error(
        "the page is not built: {} has no index.html. Run `npm ci && npm run build` in web/, \
         or set {VARIABLE} to the folder of a built page",
        .0.display()
    )]
    NotBuilt(PathBuf),
    /// The folder to write into is there already.
    #[error("{} exists; name a new folder", .0.display())]
    Exists(PathBuf),
}

/// The page's files and headers for one library.
pub struct Site {
    folder: PathBuf,
    /// The page's `config.json`.
    pub config: Value,
    /// The origins that the page may connect to, besides its own. They are the sign-in provider's.
    pub connect: BTreeSet<String>,
    /// The address of each node's front.
    pub fronts: BTreeMap<PublicKey, String>,
    /// The longest call that a page can make: an upload of a long document, which the tenant may allow at any time.
    call_bytes: usize,
}

impl Site {
    /// The page of the library that has this roster.
    pub fn new(library: PublicKey, signed: &Signed<Roster>) -> Result<Self> {
        let Roster { web, test, scheme, .. } = signed.open(&library)?;
        let sign_in = web.sign_in.as_ref().map(|sign_in| {
            json!({
                "issuer": sign_in.issuer, "clientId": sign_in.client_id, "scope": sign_in.scope,
                "rolesClaim": sign_in.roles_claim, "readers": sign_in.readers, "writers": sign_in.writers,
            })
        });
        let provider = web.sign_in.and_then(|sign_in| Web::origin(&sign_in.issuer, test));
        Ok(Self {
            folder: std::env::var_os(VARIABLE).map_or_else(default_folder, PathBuf::from),
            config: json!({ "library": library, "roster": STANDARD.encode(encode(signed)), "signIn": sign_in }),
            connect: provider.into_iter().collect(),
            fronts: web.fronts,
            call_bytes: request_limit(Role::Writer, &scheme) + Pass::MOST_BYTES + FRAMING_BYTES,
        })
    }

    /// What to tell the user if the page has not been built.
    pub fn check_built(&self) -> Result<(), SiteError> {
        if self.folder.join("index.html").exists() { Ok(()) } else { Err(SiteError::NotBuilt(self.folder.clone())) }
    }

    /// To be sent with every file.
    pub fn headers(&self) -> Vec<(&'static str, String)> {
        let policy = std::fs::read_to_string(self.folder.join("csp.txt")).unwrap_or_else(|_| POLICY.into());
        let policy = policy.replace("{connect}", &Vec::from_iter(self.connect.iter().cloned()).join(" "));
        let policy = ("content-security-policy", Vec::from_iter(policy.split_whitespace()).join(" "));
        [policy].into_iter().chain(OTHER_HEADERS.map(|(name, value)| (name, value.into()))).collect()
    }

    /// Serves the files. They are read at each request, so the page can be built or rebuilt meanwhile.
    pub fn router(self) -> Router {
        self.router_with(|_| {})
    }

    /// As [`Self::router`]. `amend` changes `config.json` each time that it is asked for.
    pub fn router_with(self, amend: impl Fn(&mut Value) + Clone + Send + Sync + 'static) -> Router {
        let files = ServeDir::new(&self.folder).precompressed_br().precompressed_gzip();
        let mut config = self.config.clone();
        let config = get(move || {
            amend(&mut config);
            std::future::ready(Json(config))
        });
        Router::new()
            .route("/config.json", config)
            .fallback_service(files)
            .layer(from_fn_with_state(self.into(), dress))
    }

    /// Copies the site into a new folder, with the settings for nginx in its folder `_nginx`.
    pub fn write(&self, to: &Path) -> Result<()> {
        self.check_built()?;
        ensure!(!to.exists(), SiteError::Exists(to.into()));
        for entry in walkdir::WalkDir::new(&self.folder).follow_links(true) {
            let entry = entry?;
            let copy = to.join(entry.path().strip_prefix(&self.folder)?);
            let is_folder = entry.file_type().is_dir();
            let made =
                if is_folder { std::fs::create_dir_all(&copy) } else { std::fs::copy(entry.path(), &copy).map(drop) };
            made.with_context(|| format!("cannot write {}", copy.display()))?;
        }
        std::fs::write(to.join("config.json"), format!("{:#}\n", self.config))?;
        std::fs::create_dir(to.join("_nginx"))?;
        for (name, text) in nginx::files(&self.fronts, &self.headers(), self.call_bytes)? {
            std::fs::write(to.join("_nginx").join(name), text)?;
        }
        let looked_up = std::process::Command::new("sh").arg(to.join("_nginx").join(nginx::LOOK_UP)).status()?;
        ensure!(looked_up.success(), "cannot look up the fronts' names");
        Ok(())
    }
}

/// The package's page if this program was installed from one, and otherwise that of the tree it was built in.
/// The package's comes first, since on the machine where it is installed anyone might own the tree's path.
fn default_folder() -> PathBuf {
    let program = std::env::current_exe().unwrap_or_default();
    let installed = program.ancestors().nth(2).map(|prefix| prefix.join("share/lanternfold/page"));
    let tree = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("a crate is two deep");
    installed.filter(|folder| folder.is_dir()).unwrap_or_else(|| tree.join("web/room/dist"))
}

/// The end of an address that signs the page in as the holder of a profile. It holds their secret key.
pub fn sign_in_fragment(profile: &Profile) -> Result<String> {
    let role = profile.credential.open(&profile.library)?.role;
    let voucher = URL_SAFE_NO_PAD.encode(encode(&(Voucher::Credential(profile.credential.clone()), &profile.keys)));
    Ok(format!("#key={}&voucher={voucher}&role={role}", hex::encode(encode(&profile.secret_key))))
}

async fn dress(State(site): State<Arc<Site>>, request: Request, next: Next) -> Response {
    let mut response = match site.check_built() {
        Err(why) if request.uri().path() == "/" => (StatusCode::NOT_FOUND, format!("Sorry, {why}.\n")).into_response(),
        _ => next.run(request).await,
    };
    for (name, value) in site.headers() {
        let Ok(value) = HeaderValue::try_from(value) else { return StatusCode::INTERNAL_SERVER_ERROR.into_response() };
        response.headers_mut().insert(header::HeaderName::from_static(name), value);
    }
    response
}
