cluster: shardlog
name: ${NAME}
role: ${ROLE}
backend: ${BACKEND}
zone: local
host: ${NAME}
bind: 0.0.0.0
port: 9300
http_port: 9200
data: /var/lib/shardlog
secrets: /etc/shardlog/secrets/secrets.yaml
tls: {ca: /etc/shardlog/secrets/ca.pem, certificate: /etc/shardlog/secrets/node.pem, key: /etc/shardlog/secrets/node.key}
metadata: {metadata: "metadata:9300"}
object_stores: {object-store: "object-store:9300"}
bucket: {endpoints: ["https://object-store:9200"], region: us-east-1, name: shardlog, ca: /etc/shardlog/secrets/ca.pem}
