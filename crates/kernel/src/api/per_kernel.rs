//! A value for each kernel of the cluster, of which few may ever be needed.

use crate::KernelId;

/// Found as quickly as in an array, but one that was never asked for takes only a pointer.
pub(crate) struct PerKernel<T> {
    values: Box<[Option<Box<T>>]>,
}

impl<T> PerKernel<T> {
    pub fn new(kernels: u32) -> Self {
        Self { values: (0..kernels).map(|_| None).collect() }
    }

    /// How many kernels there are.
    pub fn kernels(&self) -> usize {
        self.values.len()
    }

    pub fn is_kernel(&self, kernel: KernelId) -> bool {
        (kernel.0 as usize) < self.kernels()
    }

    #[inline]
    pub fn get(&self, kernel: KernelId) -> Option<&T> {
        self.values.get(kernel.0 as usize)?.as_deref()
    }

    /// The kernel must exist.
    #[inline]
    pub fn get_or_insert_with(&mut self, kernel: KernelId, make: impl FnOnce() -> T) -> &mut T {
        self.values[kernel.0 as usize].get_or_insert_with(|| Box::new(make()))
    }

    /// In the order of their kernels.
    pub fn iter(&self) -> impl Iterator<Item = (KernelId, &T)> {
        (0..).zip(&self.values).filter_map(|(at, value)| Some((KernelId(at), value.as_deref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (KernelId, &mut T)> {
        let values = (0..).zip(&mut self.values);
        values.filter_map(|(at, value)| Some((KernelId(at), value.as_deref_mut()?)))
    }
}
