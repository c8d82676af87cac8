//! Looking up all that a search has found, so that whichever result is chosen then opens in one round trip.

use lanternfold_protocol::catalog::Name;

use crate::{Client, Delivery, Error, Hint, Retrieved, Wanted};

impl Client {
    /// Looks up to [`Hint::MOST`] names up privately. Each gets a hint, whether or not it [exists](Hint::exists).
    ///
    /// Peers see the call, and neither the names nor their number. They also see whether a retrieval has a hint, so
    /// locate all of a search's results, always, and nothing else. It returns as [`Self::get`] does, and fails
    /// as that does for a collection whose keys this reader lacks.
    pub async fn locate(&self, names: &[Name]) -> Result<Vec<Hint>, Error> {
        // A collection's keys, and so its number, may come only during the call.
        let wanted = Wanted::results(names)?.within(names.iter().map(|_| self.scope.clone()));
        let open = |delivery: &Delivery| Ok((delivery.open_results()?, delivery.keyring()));
        let (located, keyring) = self.fetch_and_open(vec![wanted.clone()], open).await.remove(0)?;
        wanted.check_keys(&keyring)?;
        let names = names.iter().map(|name| self.scope.apply(&keyring, name));
        Ok(names.zip(located).map(|(name, located)| Hint { name, located }).collect())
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
