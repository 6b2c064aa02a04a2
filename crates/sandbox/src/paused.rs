//! A task between two of its runs.

use std::fmt;

use crate::instance::Instance;
use crate::{Image, warm};

/// A waiting task: either the instance that it has just run on, or its image.
///
/// A task that resumes on its instance saves writing and restoring an image, and the fuel of that. It behaves the same
/// either way. An instance reserves gigabytes of addresses, so hold few of these, and only for a moment.
pub struct Paused {
    /// Invariant: exactly one of the two is present, until this is consumed.
    instance: Option<Box<Instance>>,
    image: Option<Image>,
}

impl Paused {
    pub(crate) fn live(instance: Box<Instance>) -> Self {
        Self { instance: Some(instance), image: None }
    }

    /// Whether it holds an instance.
    pub fn is_live(&self) -> bool {
        self.instance.is_some()
    }

    /// The most bytes that its image can have. It is exact if the task is not live, and the same on every machine.
    pub fn image_bytes_max(&self) -> usize {
        match &self.instance {
            Some(instance) => instance.image_bytes_max(),
            None => self.image.as_ref().map_or(0, |image| image.0.len()),
        }
    }

    /// Frees the instance, if it holds one. The runs that changed the task's memory have paid for this.
    pub fn into_image(mut self) -> Image {
        let written = self.instance.as_mut().map(|instance| instance.image());
        written.or_else(|| self.image.take()).expect("it has one or the other")
    }

    pub(crate) fn into_parts(mut self) -> (Option<Box<Instance>>, Option<Image>) {
        (self.instance.take(), self.image.take())
    }
}

impl From<Image> for Paused {
    fn from(image: Image) -> Self {
        Self { instance: None, image: Some(image) }
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        if let Some(instance) = self.instance.take() {
            warm::give_back_paused(instance);
        }
    }
}

impl fmt::Debug for Paused {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Paused").field("image", &self.image).finish_non_exhaustive()
    }
}
