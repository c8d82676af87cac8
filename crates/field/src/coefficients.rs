//! Where a product finds its coefficients.

/// One coefficient for each output and input, left where the caller has them.
///
/// A scan takes nearly all of them straight from each query's own list, of which it needs only some. The few that it
/// must work out itself follow in a plain matrix.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coefficients<'a> {
    /// One for each output. May be empty if `picks` is.
    pub lists: &'a [&'a [u8]],
    /// The first inputs: input `i` of output `o` takes `lists[o][picks[i]]`. Picks in rising order are quickest.
    pub picks: &'a [u32],
    /// The remaining inputs: for each output in turn, one for each of them.
    pub matrix: &'a [u8],
    /// How many inputs remain.
    pub remaining: usize,
}

impl<'a> Coefficients<'a> {
    /// Panics unless every input and output has its coefficient.
    pub(crate) fn check(&self, inputs: usize, outputs: usize) {
        let counts = (self.picks.len() + self.remaining, self.matrix.len());
        assert_eq!(counts, (inputs, self.remaining * outputs), "one coefficient for each input and output");
        if let Some(last) = self.picks.iter().copied().max() {
            let whole = self.lists.iter().all(|list| list.len() > last as usize);
            assert!(whole && self.lists.len() == outputs, "each output has a list with every pick");
        }
    }

    /// The list that holds the coefficient of this output and input.
    #[inline]
    pub(crate) fn list(&self, output: usize, input: usize) -> &'a [u8] {
        if input < self.picks.len() {
            self.lists[output]
        } else {
            &self.matrix[output * self.remaining..][..self.remaining]
        }
    }

    /// Where an input's coefficient is in its list, for every output.
    #[inline]
    pub(crate) fn index(&self, input: usize) -> usize {
        self.picks.get(input).map_or_else(|| input - self.picks.len(), |&pick| pick as usize)
    }

    /// How far the input's coefficient lies beyond that of the input before, if it does so in the same list.
    #[inline]
    #[cfg(target_arch = "x86_64")]
    pub(crate) fn step(&self, input: usize) -> Option<usize> {
        // The matrix's first input has index 0, so there is never a step from a pick to it.
        self.index(input).checked_sub(self.index(input - 1)).filter(|&step| step > 0)
    }

    #[inline]
    pub(crate) fn get(&self, output: usize, input: usize) -> u8 {
        self.list(output, input)[self.index(input)]
    }
}
