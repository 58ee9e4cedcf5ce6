//! Concurrent processing of the stripes of one request.

use futures::future::try_join_all;
use smallvec::{SmallVec, smallvec};

/// Like `try_join_all`, but allocates nothing for a single stripe, which most requests have.
pub(crate) async fn try_join_stripes<S, T, E, F: Future<Output = Result<T, E>>>(
    stripes: impl IntoIterator<Item = S>,
    process_stripe: impl Fn(S) -> F,
) -> Result<SmallVec<[T; 1]>, E> {
    let mut stripes: SmallVec<[S; 1]> = stripes.into_iter().collect();
    if stripes.len() == 1 {
        return Ok(smallvec![process_stripe(stripes.remove(0)).await?]);
    }
    Ok(try_join_all(stripes.into_iter().map(process_stripe)).await?.into())
}
