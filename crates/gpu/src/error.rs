use ash::vk;

/// Why the card cannot be used. Each message says what an operator can do.
#[derive(Debug, thiserror::Error)]
pub enum CardError {
    /// Vulkan's loader is missing.
    #[error("cannot load Vulkan ({0}); install libvulkan1 and the graphics card's driver")]
    NoLoader(String),
    /// No driver found a card.
    #[error(
        "Vulkan finds no graphics card; install the card's driver, and let this user open the card's files in /dev"
    )]
    NoCard,
    /// A card was asked for, and there is only a driver that runs on the processor.
    #[error(
        "Vulkan finds only the software driver {0}, which is far slower than the processor's own scan; install the \
         card's driver, and let this user open the card's files in /dev"
    )]
    OnlySoftware(String),
    /// The software driver was asked for, and is missing.
    #[error("Vulkan finds no software driver; install mesa-vulkan-drivers")]
    NoSoftware,
    /// The card lacks something that the kernels use.
    #[error("{0} lacks Vulkan 1.2, its memory model or push descriptors; install a newer driver")]
    Unsupported(String),
    /// The shard does not fit, even with the card to itself.
    #[error(
        "{name} is too small: this shard needs {} MB of it, and it can give {} MB; use a larger card, workers or \
         the processor",
        needed / 1_000_000,
        available / 1_000_000
    )]
    TooSmall {
        /// The card's name.
        name: String,
        /// In bytes.
        needed: usize,
        /// In bytes.
        available: usize,
    },
    /// The card has room, but the shard must be dealt out to more buffers.
    #[error("the shard has outgrown its buffers on the graphics card, which is filled afresh")]
    Outgrown,
    /// The card refused memory that it has in principle.
    #[error("the graphics card's memory is full; stop what else uses it, or use a larger card")]
    Full,
    /// A sum did not match the processor's fingerprints.
    #[error("the graphics card gave a wrong sum; if this recurs, replace it")]
    WrongSum,
    /// Any other failure, such as the loss of the card.
    #[error("the graphics card failed: {0}")]
    Failed(vk::Result),
}

impl From<vk::Result> for CardError {
    fn from(result: vk::Result) -> Self {
        if result == vk::Result::ERROR_OUT_OF_DEVICE_MEMORY { Self::Full } else { Self::Failed(result) }
    }
}
