//! Gives a request handler only the part of the node that it needs.

use std::rc::Rc;

use qblock_protocol::Method;

/// Returns a route that calls `handler` with `owner` instead of the connection's session.
pub(crate) fn bind_handler<T: 'static, S: 'static, M: Method, H>(
    owner: &Rc<T>,
    handler: H,
) -> impl AsyncFn(Rc<S>, M) -> M::Reply + use<T, S, M, H>
where
    H: AsyncFn(&T, M) -> M::Reply + 'static,
{
    let owner = Rc::clone(owner);
    async move |_, request| handler(&owner, request).await
}
