//! TCP proxies between a gateway and its sources, which can stop delivering without closing a connection.

use std::io;
use std::net::Ipv4Addr;

use mesa_testnet::LocalGateway;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

const BUFFER_BYTES: usize = 64 << 10;

/// The network between one gateway and the nodes that it follows. Its clients are not affected.
pub struct GatewayPartition {
    runtime: Runtime,
    is_active: watch::Sender<bool>,
}

impl GatewayPartition {
    /// Routes the connections of the stopped `gateway` through new proxies.
    pub fn install_proxies(gateway: &mut LocalGateway) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (partition, config) =
            (Self { runtime, is_active: watch::Sender::new(false) }, gateway.get_config().clone());
        for (key, targets) in [
            ("validator_addresses", config.validator_addresses),
            ("source_addresses", config.source_addresses),
        ] {
            let addresses = targets.into_iter().map(|target| partition.start_proxy(target));
            gateway.set_config_value(key, addresses.collect::<io::Result<Vec<_>>>()?)?;
        }
        Ok(partition)
    }

    /// While `is_active`, no byte passes in either direction. Afterwards the delayed bytes arrive.
    pub fn set_active(&self, is_active: bool) {
        self.is_active.send_replace(is_active);
    }

    fn start_proxy(&self, target: String) -> io::Result<String> {
        let listener = self.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let (address, is_active) = (listener.local_addr()?, self.is_active.subscribe());
        self.runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, target.clone(), is_active.clone()));
            }
        });
        Ok(address.to_string())
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: String,
    is_active: watch::Receiver<bool>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true).and_then(|()| server.set_nodelay(true))?;
    let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
    tokio::select! {
        result = relay_bytes(client_reader, server_writer, is_active.clone()) => result,
        result = relay_bytes(server_reader, client_writer, is_active) => result,
    }
}

async fn relay_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut is_active: watch::Receiver<bool>,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let result = reader.read(&mut buffer).await;
        is_active.wait_for(|is_active| !is_active).await.map_err(io::Error::other)?;
        match result? {
            0 => return Ok(()),
            byte_count => writer.write_all(&buffer[..byte_count]).await?,
        }
    }
}
