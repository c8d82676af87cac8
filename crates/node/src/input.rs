//! Turning down what a person asked for. The command exits with 2 for these, and with 1 for other failures.

/// What was asked for cannot be done as given. The message says what to do instead.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// A [`BadInput`] with a formatted message.
#[macro_export]
macro_rules! bad_input {
    ($($why:tt)+) => { $crate::BadInput(format!($($why)+)) };
}

/// Returns a [`BadInput`] with a formatted message, unless the condition holds.
#[macro_export]
macro_rules! require {
    ($holds:expr, $($why:tt)+) => {
        if !$holds {
            return Err($crate::bad_input!($($why)+).into());
        }
    };
}
