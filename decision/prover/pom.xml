<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.interlock</groupId>
    <artifactId>interlock-parent</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>interlock-prover</artifactId>
  <description>Untrusted searches: for proofs, for violating worlds and for colors.</description>

  <dependencies>
    <dependency>
      <groupId>io.interlock</groupId>
      <artifactId>interlock-kernel</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
