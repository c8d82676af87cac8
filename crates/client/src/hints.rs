//! Looking up all that a search has found, so that whichever result is chosen then opens in one round trip.

use lanternfold_protocol::catalog::Name;

use crate::{Client, Delivery, Error, Hint, Retrieved, Wanted};

impl Client {
    /// Looks up to [`Hint::MOST`] names up privately. Each gets a hint, whether or not it [exists](Hint::exists).
    ///
    /// Peers see the call, and neither the names nor their number. They also see whether a retrieval has a hint, so
    /// locate all of a search's results, always, and nothing else. It returns as [`Self::get`] does.
    pub async fn locate(&self, names: &[Name]) -> Result<Vec<Hint>, Error> {
        let names = &Vec::from_iter(names.iter().map(|name| self.scope.apply(&self.keyring(), name)));
        self.locate_hashed(names, Wanted::results(names)?).await
    }

    pub(crate) async fn locate_hashed(&self, names: &[Name], wanted: Wanted) -> Result<Vec<Hint>, Error> {
        let located = self.fetch_and_open(vec![wanted], Delivery::open_results).await.remove(0)?;
        Ok(names.iter().zip(located).map(|(name, located)| Hint { name: name.clone(), located }).collect())
    }

    /// As [`Self::get`] for the hint's name, with the same outcome whatever has become of the document. In a
    /// [large](Self::is_large) library it needs no look-up, unless some commit since the hint has changed many names.
    pub async fn get_by(&self, hint: &Hint) -> Result<Retrieved, Error> {
        self.fetch_and_open(vec![Wanted::hinted(hint)], Delivery::open).await.remove(0)
    }
}

/// The rest follows from these.
impl PartialEq for Hint {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, self.located.0) == (&other.name, other.located.0)
    }
}
