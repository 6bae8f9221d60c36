//! Writes that the binlog has only as statements.

use std::time::Duration;

use crate::support::{Device, builder, mysql};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MySQL"]
async fn a_table_is_served_although_statements_come_faster_than_its_copy_on_mysql() {
    let mysql = mysql();
    mysql
        .sql("INSERT INTO jobs SELECT 1000 + a.id * 1000 + b.id, 2, '' FROM jobs a, jobs b WHERE a.id <= 100")
        .unwrap();
    let (cluster, mut device) = (builder(&mysql, 1).start().await.unwrap(), Device::new());
    device.next_checkpoint(&cluster).await;
    let writer = "DELIMITER $$\nCREATE EVENT writer ON SCHEDULE EVERY 1 HOUR DO BEGIN SET binlog_format = STATEMENT, @n = 0; LOOP
        SET @n = @n + 1; UPDATE jobs SET title = @n WHERE id = 1; DO SLEEP(0.05);
    END LOOP; END$$";
    mysql.sql(writer).unwrap();
    let is_served = async {
        while device.rows()["1"]["title"].parse().unwrap_or(0) < 20 {
            device.next_checkpoint(&cluster).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), is_served).await.expect("the readers starve");
}
