//! Where a product finds its coefficients.

/// One coefficient for each output and input, left where the caller has them.
#[derive(Clone, Copy)]
pub enum Coefficients<'a> {
    /// For each output in turn, one for each of the `inputs`.
    Matrix { all: &'a [u8], inputs: usize },
    /// Input `i` of output `o` takes `lists[o][picks[i]]`.
    Picked { lists: &'a [&'a [u8]], picks: &'a [u32] },
}

impl<'a> Coefficients<'a> {
    /// The list that holds an output's coefficients.
    #[inline]
    pub fn list(self, output: usize) -> &'a [u8] {
        match self {
            Self::Matrix { all, inputs } => &all[output * inputs..][..inputs],
            Self::Picked { lists, .. } => lists[output],
        }
    }

    /// Where an input's coefficient is in every list.
    #[inline]
    pub fn index(self, input: usize) -> usize {
        match self {
            Self::Matrix { .. } => input,
            Self::Picked { picks, .. } => picks[input] as usize,
        }
    }

    #[inline]
    pub fn get(self, output: usize, input: usize) -> u8 {
        self.list(output)[self.index(input)]
    }
}
