//! The names that a sync goes by: a small library's whole list, and of a large one only those under the prefix.

use std::sync::Arc;

use anyhow::{Context, Result};
use lanternfold_client::{Client, Error, Listing};

use crate::put::sending::listing;
use crate::session::online;
use crate::terminal::with_catalog_bar;

#[derive(Clone, Copy)]
pub struct Lister<'a> {
    client: &'a Client,
    /// The prefix, if its listings have no other names.
    pub only: Option<&'a str>,
}

impl<'a> Lister<'a> {
    /// With its first listing.
    pub fn new(client: &'a Client, prefix: &'a str) -> Result<(Self, Arc<Listing>)> {
        // A reader's dry run must not show where it looks. After the other signs, a file's name may be composed with the prefix.
        let may_seek = client.can_write() && prefix.ends_with(|sign: char| sign.is_ascii() && !"<=>".contains(sign));
        let first = if !may_seek {
            listing(client)?
        } else if online(with_catalog_bar(client, client.refresh_listing_unless_large()))??.is_some() {
            client.listing_of(client.scope())?.context("the list of names was dropped")?
        } else {
            return Ok((Self { client, only: Some(prefix) }, online(client.listing_under(prefix, None))??.into()));
        };
        Ok((Self { client, only: None }, first))
    }

    /// The newest, for one who has this `earlier` one.
    pub fn after(self, earlier: &Listing) -> Result<Arc<Listing>> {
        match self.only {
            Some(prefix) => Ok(online(self.client.listing_under(prefix, Some(earlier)))??.into()),
            None => listing(self.client),
        }
    }

    /// Whether the collection has at least so many documents, apart from texts. Its whole list is fetched only if `listing` has fewer.
    pub fn has_at_least(self, count: usize, listing: &Listing) -> Result<bool> {
        let has_enough = listing.iter().filter(|it| !it.is_text).take(count).count() == count;
        if has_enough || self.only.is_none() {
            return Ok(has_enough);
        }
        let (all, mut found) = (online(self.client.spool_listing())??, 0);
        for page in all.pages(&self.client.keyring(), self.client.scope()) {
            found += page.map_err(Error::from)?.iter().filter(|it| !it.is_text).count();
            if found >= count {
                break;
            }
        }
        Ok(found >= count)
    }
}
