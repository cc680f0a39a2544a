//! The interface between the client's logic and its driver.
//!
//! The logic is one `async` task, which suspends only in a method of [`Port`]. [`SyncEngine::handle_input`] resumes it,
//! so it needs no runtime, and equal inputs and seeds give equal outputs.

use std::cell::{RefCell, RefMut};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use mesa_types::ValidatorId;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::ChainConflict;
use crate::protocol::{Reply, Request};

/// An event for [`SyncEngine::handle_input`].
#[derive(Debug)]
pub enum Input {
    /// A peer's reply.
    Reply(ValidatorId, Reply),
    /// Consensus is far behind, or peers have pruned the blocks that it needs.
    Lag,
    /// Time has passed. Pass the queued replies first, because a tick lets their requests time out.
    Tick,
}

/// An action for the driver.
#[derive(Debug)]
pub enum Output<T> {
    /// Send the request to the peer, and dial it if necessary.
    Request(ValidatorId, Request),
    /// Halt the node.
    Halt(ChainConflict),
    /// Pass [`Input::Tick`] before any other input. A call of the host may have taken long.
    ReadClock,
    /// The engine has ended.
    Finished(T),
}

struct PortState {
    time: Duration,
    deadline: Duration,
    reply: Option<(ValidatorId, Reply)>,
    has_lag: bool,
    is_idle: bool,
    requests: VecDeque<(ValidatorId, Request)>,
    conflict: Option<ChainConflict>,
    needs_time: bool,
    random: StdRng,
}

/// The task's side of the engine.
#[derive(Clone)]
pub(crate) struct Port(Rc<RefCell<PortState>>);

impl Port {
    pub fn new(seed: u64) -> Self {
        Self(Rc::new(RefCell::new(PortState {
            time: Duration::ZERO,
            deadline: Duration::ZERO,
            reply: None,
            has_lag: false,
            is_idle: false,
            requests: VecDeque::new(),
            conflict: None,
            needs_time: false,
            random: StdRng::seed_from_u64(seed),
        })))
    }

    /// Returns the time of the last input.
    pub fn get_time(&self) -> Duration {
        self.0.borrow().time
    }

    pub fn get_random(&self) -> RefMut<'_, StdRng> {
        RefMut::map(self.0.borrow_mut(), |state| &mut state.random)
    }

    pub fn send_request(&self, peer: ValidatorId, request: Request) {
        self.0.borrow_mut().requests.push_back((peer, request));
    }

    pub fn report_conflict(&self, conflict: ChainConflict) {
        self.0.borrow_mut().conflict = Some(conflict);
    }

    async fn wait_for_input(&self, deadline: Duration) {
        self.0.borrow_mut().deadline = deadline;
        let mut result = Poll::Pending;
        poll_fn(|_| std::mem::replace(&mut result, Poll::Ready(()))).await
    }

    /// Call it after slow work, so that no later request is charged with its duration.
    pub async fn update_time(&self) {
        self.0.borrow_mut().needs_time = true;
        self.wait_for_input(self.get_time()).await
    }

    /// Returns the next reply, or `None` after a tick at `deadline` or later.
    pub async fn receive_reply(&self, deadline: Duration) -> Option<(ValidatorId, Reply)> {
        loop {
            self.wait_for_input(deadline).await;
            let reply = self.0.borrow_mut().reply.take();
            if reply.is_some() || self.get_time() >= deadline {
                return reply;
            }
        }
    }

    /// Drops the replies that arrive within `duration`.
    pub async fn sleep_for(&self, duration: Duration) {
        let deadline = self.get_time() + duration;
        while self.get_time() < deadline {
            self.receive_reply(deadline).await;
        }
    }

    /// Waits for [`Input::Lag`] until `deadline`, and returns whether one has arrived since the last call.
    pub async fn wait_for_lag(&self, deadline: Duration) -> bool {
        self.0.borrow_mut().is_idle = true;
        while !self.0.borrow().has_lag && self.get_time() < deadline {
            self.wait_for_input(deadline).await;
        }
        let mut state = self.0.borrow_mut();
        state.is_idle = false;
        std::mem::take(&mut state.has_lag)
    }
}

/// The sync client of one node. It ends with the height of an installed snapshot, from which the node must start again,
/// or with a failure of the local storage.
pub struct SyncEngine<'a, T = anyhow::Result<u64>> {
    port: Port,
    task: Option<Pin<Box<dyn Future<Output = T> + 'a>>>,
    result: Option<T>,
}

impl<'a, T> SyncEngine<'a, T> {
    /// `task` must suspend only in the methods of `port`.
    pub(crate) fn from_task(port: Port, task: impl Future<Output = T> + 'a) -> Self {
        Self { port, task: Some(Box::pin(task)), result: None }
    }

    /// Processes `input` at `time`, which counts from any fixed origin and never decreases.
    pub fn handle_input(&mut self, time: Duration, input: Input) {
        let mut state = self.port.0.borrow_mut();
        (state.time, state.reply) = (time, None);
        match input {
            Input::Reply(peer, reply) => state.reply = Some((peer, reply)),
            Input::Lag => {
                state.has_lag = true;
                if !state.is_idle {
                    return;
                }
            }
            Input::Tick => {}
        }
        drop(state);
        if let Some(task) = &mut self.task
            && let Poll::Ready(result) = task.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            (self.task, self.result) = (None, Some(result));
        }
    }

    /// Returns the next action. Call it until it returns `None` after each input.
    pub fn poll_output(&mut self) -> Option<Output<T>> {
        let mut state = self.port.0.borrow_mut();
        (state.requests.pop_front().map(|(peer, request)| Output::Request(peer, request)))
            .or_else(|| state.conflict.take().map(Output::Halt))
            .or_else(|| std::mem::take(&mut state.needs_time).then_some(Output::ReadClock))
            .or_else(|| self.result.take().map(Output::Finished))
    }

    /// Returns the time at which the engine needs [`Input::Tick`] if no other input arrives.
    pub fn get_next_deadline(&self) -> Duration {
        self.port.0.borrow().deadline
    }
}
